//! Asks before an action that cannot be undone.

use std::io::{self, IsTerminal, Write};

use crate::failure::{Failure, Kind};

/// Succeeds if the user types `word`. Off a terminal it never prompts, and asks for `--yes` instead.
pub fn confirm(action: &str, warning: &str, word: &str) -> Result<(), Failure> {
    let refuse = |why| {
        Err(Failure::new(Kind::Malformed, why).advise(warning).advise("Nothing was changed."))
    };
    if !io::stdin().is_terminal() || !io::stderr().is_terminal() {
        return refuse(format!("{action} needs --yes"));
    }
    write!(io::stderr(), "{warning}\nType `{word}` to go on: ")?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    if answer.trim() == word { Ok(()) } else { refuse(format!("{action} was not confirmed")) }
}
