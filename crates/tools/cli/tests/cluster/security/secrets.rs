//! No message repeats a secret that was given in the wrong place.

use kore_client::Token;

use crate::support::command::{command, finish};

#[test]
fn a_token_that_is_given_as_a_files_name_is_not_printed() {
    let token = Token::new("app", rand::random());
    let (token, list) = (token.expose(), "table list --servers 127.0.0.1:1");
    let as_flag = finish(&mut command(&format!("{list} --token-file {token}")));
    for refused in [as_flag, finish(command(list).env("KORE_TOKEN_FILE", token))] {
        assert!(refused.stderr.contains("a token in place of a file"), "{}", refused.stderr);
        assert!(!refused.stderr.contains(token));
    }
}
