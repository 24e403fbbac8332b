//! Splits `sh` and `console` blocks into commands. It knows only as much of the shell's syntax as
//! the docs use.

use crate::{Block, blocks};

/// One command of a `console` block, and what it prints.
#[derive(Debug, PartialEq, Eq)]
pub struct Step {
    pub command: String,
    pub output: String,
    /// Whether the output ends with `^C`, because the command never ends by itself.
    pub is_interrupted: bool,
}

impl Block {
    pub fn steps(&self) -> Vec<Step> {
        let mut steps = Vec::<Step>::new();
        for line in self.code.lines() {
            match (steps.last_mut(), line.strip_prefix("$ ")) {
                (Some(step), _) if !is_complete(&step.command) => {
                    step.command += &format!("\n{line}")
                }
                (_, Some(command)) => steps.push(Step {
                    command: command.into(),
                    output: String::new(),
                    is_interrupted: false,
                }),
                (Some(step), None) if line == "^C" => step.is_interrupted = true,
                (Some(step), None) => step.output += &format!("{line}\n"),
                (None, None) => {}
            }
        }
        steps
    }

    /// Returns the words of each simple command, without redirections or variable assignments.
    pub fn commands(&self) -> Vec<Vec<String>> {
        let script = match &*self.language {
            "sh" => self.code.clone(),
            "console" => self.steps().iter().map(|step| step.command.clone() + "\n").collect(),
            _ => return Vec::new(),
        };
        let (mut commands, mut statement) = (Vec::new(), String::new());
        for line in script.lines() {
            statement += line;
            if !is_complete(&statement) {
                statement += "\n";
                continue;
            }
            let words = shlex::split(
                &std::mem::take(&mut statement).replace("\\\n", " ").replace("; ", " ; "),
            );
            let words = words.expect("the statement is complete");
            let parts = words.split(|word| ["|", "||", "&&", "&", ";"].contains(&word.as_str()));
            commands.extend(parts.map(simplify).filter(|words| !words.is_empty()));
        }
        assert!(statement.is_empty(), "{self}: a quote is not closed");
        commands
    }
}

/// Returns the arguments of each use of `program` in the docs, after its block's location. A program
/// can have several words, as `cargo xtask` has.
pub fn uses_of(program: &str) -> Vec<(String, Vec<String>)> {
    let (program, mut uses) = (Vec::from_iter(program.split(' ').map(String::from)), Vec::new());
    for block in blocks() {
        for words in block.commands() {
            uses.extend(
                words.strip_prefix(&program[..]).map(|rest| (block.to_string(), rest.to_vec())),
            );
        }
    }
    uses
}

fn is_complete(command: &str) -> bool {
    !command.ends_with('\\') && shlex::split(command).is_some()
}

fn simplify(words: &[String]) -> Vec<String> {
    let is_prefix =
        |word: &&String| word.contains('=') || ["do", "then", "time"].contains(&word.as_str());
    let is_redirection = |word: &&String| {
        word.starts_with(['<', '>']) || word.starts_with("2>") || word.starts_with("&>")
    };
    // Any value will do for a variable, and a number is the one that most arguments accept.
    let value = |word: &String| if word.starts_with('$') { "1".into() } else { word.clone() };
    let words: Vec<_> = words
        .iter()
        .skip_while(is_prefix)
        .take_while(|it| !is_redirection(it))
        .map(value)
        .collect();
    // With no package named, `cargo run` runs `kore`.
    match words.iter().position(|word| word == "--") {
        Some(at)
            if words.starts_with(&["cargo".into(), "run".into()])
                && !words[..at].contains(&"-p".into()) =>
        {
            ["kore".into()].into_iter().chain(words[at + 1..].iter().cloned()).collect()
        }
        _ => words,
    }
}

#[cfg(test)]
mod tests {
    use crate::blocks::parse;

    #[test]
    fn commands_are_found_in_pipelines_loops_and_continued_lines() {
        let page = "```sh\nfor n in 1 2; do\n  A=1 kore a \\\n  'b c' $n | jq . > out  # it's fine\ndone\n\
                    cargo run --release -- demo\n```\n```console\n$ curl '{\n}'\nok\n^C\n```";
        let blocks = parse("page", page);
        let commands = Vec::from_iter(blocks[0].commands().iter().map(|words| words.join(",")));
        assert_eq!(commands, ["for,n,in,1,2", "kore,a,b c,1", "jq,.", "done", "kore,demo"]);
        let [step] = &blocks[1].steps()[..] else { panic!("it has one step") };
        assert_eq!(
            (&*step.command, &*step.output, step.is_interrupted),
            ("curl '{\n}'", "ok\n", true)
        );
    }
}
