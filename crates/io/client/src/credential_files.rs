//! Loads the CA certificates and the token for a secured cluster, from files or the environment.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use kore_control::Token;
use kore_tls::{Connector, Error, FollowedFile};

use crate::ClientBuilder;
use crate::transport::TokenSource;

impl ClientBuilder {
    /// Trusts the certificate authorities in the file `ca`, and logs in with the token in the file
    /// `token`. Each new connection reads them again, so they can be replaced while the client runs.
    /// A token of another user than the first is ignored.
    pub fn with_files(self, ca: Option<PathBuf>, token: Option<PathBuf>) -> Result<Self, Error> {
        let mut builder = match ca {
            Some(ca) => self.tls(Connector::trusting(ca)?),
            None => self,
        };
        if let Some(path) = token {
            let user = OnceLock::new();
            let file =
                FollowedFile::open(&path, move |bytes, path| read_token(bytes, path, &user))?;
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

/// Each user has its own request IDs, so a batch that was sent again as another would run again. `user`
/// is that of the file's first token.
fn read_token(bytes: &[u8], path: &Path, user: &OnceLock<String>) -> Result<Token, Error> {
    let token = Token::from(&*String::from_utf8_lossy(bytes));
    if token.expose().is_empty() {
        return Err(Error::new(path, "it is empty"));
    }
    let first = token.user().map_or(user.get(), |name| Some(user.get_or_init(|| name.into())));
    match first.filter(|&first| token.user() != Some(first)) {
        Some(first) => {
            tracing::warn!("{} has no token of `{first}`: restart to change users", path.display());
            Err(Error::new(path, "it has another user's token"))
        }
        None => Ok(token),
    }
}

fn path_in(variable: &str) -> Option<PathBuf> {
    std::env::var_os(variable).filter(|it| !it.is_empty()).map(PathBuf::from)
}
