//! A model's options, which are `run`'s, in its leading comments.

use std::path::Path;

use clap::error::{ContextKind, ErrorKind};
use clap::{Args, Parser};
use rebundle_model::api::runs::FunctionRun;
use rebundle_model::plan::{Function, Language};
use rebundle_model::{Problem, TableName};

use crate::commands::submit::{RunArgs, TableOptions};
use crate::text_file::read_abis;

#[derive(Parser)]
#[command(no_binary_name = true, disable_help_flag = true)]
struct Header {
    #[command(flatten)]
    options: TableOptions,
}

/// The paths in the `options` are relative to `folder`.
pub fn with(
    options: TableOptions,
    mut function: Function,
    folder: &Path,
    into: TableName,
    namespace: Option<&str>,
) -> Result<FunctionRun, Problem> {
    function.abis = read_abis(&Vec::from_iter(options.abi.iter().map(|it| folder.join(it))))?;
    options.into_run(function, into, namespace)
}

pub fn parse(text: &str, language: Language) -> Result<TableOptions, Problem> {
    let mark = match language {
        Language::Sql => "--",
        Language::Python => "#",
    };
    let (mut words, mut is_leading, mut is_in_block) = (Vec::new(), true, false);
    let mut options = parse_words(&words)?;
    for (number, line) in (1..).zip(text.lines().map(str::trim)) {
        let at_line =
            |it: Problem| Problem { message: format!("line {number}: {}", it.message), ..it };
        is_in_block |= is_leading && language == Language::Sql && line.starts_with("/*");
        if is_in_block {
            let rest = line.split_once("*/").map(|it| it.1);
            (is_in_block, is_leading) = (rest.is_none(), rest.is_none_or(str::is_empty));
            continue;
        }
        let comment = line.strip_prefix(mark);
        is_leading &= comment.is_some() || line.is_empty();
        // Options behind code are refused too.
        let trailing = line.split_once(mark).and_then(|it| labelled(it.1));
        let trailing = trailing.filter(|it| it.trim_start().starts_with("--"));
        let Some(given) = comment.and_then(labelled).or(trailing) else { continue };
        if !is_leading {
            let problem =
                Problem::invalid("options count only in the comments that a file begins with");
            return Err(at_line(problem.hint("move the line to the top")));
        }
        words.extend(
            shlex::split(given)
                .ok_or_else(|| at_line(Problem::invalid("a quote is not closed")))?,
        );
        options = parse_words(&words).map_err(at_line)?;
    }
    Ok(options)
}

/// What follows `rebundle:`.
fn labelled(comment: &str) -> Option<&str> {
    let (label, rest) = comment.split_once(':')?;
    label.trim().eq_ignore_ascii_case("rebundle").then_some(rest)
}

fn parse_words(words: &[String]) -> Result<TableOptions, Problem> {
    Header::try_parse_from(words).map(|it| it.options).map_err(|error| {
        let given = error.get(ContextKind::InvalidArg).map(ToString::to_string).unwrap_or_default();
        let of_run = RunArgs::augment_args(clap::Command::new("run"));
        let is_of_run = of_run
            .get_arguments()
            .filter_map(|it| it.get_long())
            .any(|it| given == format!("--{it}"));
        if error.kind() == ErrorKind::UnknownArgument && is_of_run {
            return Problem::invalid(format!("`{given}` describes one submit, and no table")).hint(
                "take it out of the file; `rebundle apply --help` lists the options of an apply",
            );
        }
        let text = error.render().to_string();
        let first = text.lines().next().unwrap_or_default().trim_start_matches("error: ");
        Problem::invalid(first)
            .hint("a model takes the options of `rebundle run` that describe a table")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn options_come_from_all_leading_comments() {
        let sql = "/* A licence,\n   in two lines. */\n\n-- Why.\n--rebundle: --abi a.json\n\
                   -- Rebundle : --abi 'b c.json'\nselect 1";
        let python = "#!/usr/bin/env python\n# rebundle: --abi a.json --abi 'b c.json'\nimport x";
        for (text, language) in [(sql, Language::Sql), (python, Language::Python)] {
            assert_eq!(parse(text, language).unwrap().abi, ["a.json", "b c.json"].map(Path::new));
        }
    }

    #[test]
    fn a_bad_option_is_refused_with_its_line() {
        for (line, cause) in [
            ("-- rebundle: --into t", "line 2: `--into` describes one submit"),
            ("-- rebundle: --allow-shrink", "line 2: `--allow-shrink` describes one submit"),
            ("-- rebundle: --uniq a", "line 2: unexpected argument '--uniq'"),
            ("-- rebundle: --check 'a > 0", "line 2: a quote is not closed"),
            ("select 1\n-- rebundle: --unique a", "line 3: options count only in the comments"),
            ("select 1 -- rebundle: --unique a", "line 2: options count only in the comments"),
        ] {
            let problem = parse(&format!("-- Why.\n{line}"), Language::Sql).err().unwrap();
            assert!(problem.message.starts_with(cause), "{problem}");
        }
    }
}
