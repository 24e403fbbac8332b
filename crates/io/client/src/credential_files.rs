//! Loads the CA certificates and the token for a secured cluster, from files or the environment.

use std::path::PathBuf;
use std::sync::Arc;

use kore_control::Token;
use kore_tls::{Connector, Error, FollowedFile};

use crate::ClientBuilder;
use crate::transport::TokenSource;

impl ClientBuilder {
    /// Trusts the certificate authorities in the file `ca`, and logs in with the token in the file
    /// `token`. Each new connection reads them again, so they can be replaced while the client runs.
    pub fn with_files(self, ca: Option<PathBuf>, token: Option<PathBuf>) -> Result<Self, Error> {
        let mut builder = match ca {
            Some(ca) => self.tls(Connector::trusting(ca)?),
            None => self,
        };
        if let Some(path) = token {
            let file = FollowedFile::open(&path, |bytes, path| {
                match &*String::from_utf8_lossy(bytes.trim_ascii()) {
                    "" => Err(Error::new(path, "it is empty")),
                    text => Ok(Token::from(text)),
                }
            })?;
            builder.credentials.token = Some(TokenSource::File(Arc::new(file)));
        }
        Ok(builder)
    }

    /// Reads the same variables as the `kore` command. `KORE_CA` names the file of certificate
    /// authorities. The token is in `KORE_TOKEN`, or in the file that `KORE_TOKEN_FILE` names. Any
    /// of them may be unset.
    pub fn with_env(self) -> Result<Self, Error> {
        self.with_files(path_in("KORE_CA"), None)?.with_token_of_env()
    }

    /// Like [`Self::with_env`], but only for the token.
    #[doc(hidden)]
    pub fn with_token_of_env(self) -> Result<Self, Error> {
        match std::env::var("KORE_TOKEN") {
            Ok(token) if !token.is_empty() => Ok(self.token(&*token)),
            _ => self.with_files(None, path_in("KORE_TOKEN_FILE")),
        }
    }
}

fn path_in(variable: &str) -> Option<PathBuf> {
    std::env::var_os(variable).filter(|it| !it.is_empty()).map(PathBuf::from)
}
