//! Reads the files that users write, so that an editor's habits never change their meaning.

use std::char::REPLACEMENT_CHARACTER;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use rebundle_model::Problem;
use rebundle_model::api::runs::MAX_FUNCTION_BYTES;
use rebundle_model::plan::{Dialect, Function, Language};

use crate::output::size;

/// Text in UTF-8, or in UTF-16 after a byte-order mark, with its line ends made `\n`.
pub fn read_text(path: &Path, max_bytes: usize) -> Result<String, Problem> {
    let name = path.display();
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(max_bytes as u64 + 1).read_to_end(&mut bytes))
        .map_err(|error| Problem::invalid(format!("cannot read {name}: {error}")))?;
    if bytes.len() > max_bytes {
        let limit = size(max_bytes as u64);
        return Err(Problem::invalid(format!("{name} is larger than the limit of {limit}")));
    }
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    if let Some(at) = text.find(|it| it == '\0' || is_malformed && it == REPLACEMENT_CHARACTER) {
        let line = text[..at].split('\n').count();
        let cause = format!("{name} is not UTF-8 text: line {line} has an invalid byte");
        return Err(Problem::invalid(cause).hint("save the file with the UTF-8 encoding"));
    }
    // An editor shows a lone CR as a line end, but a SQL comment would run on past it.
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}

pub fn language_of(path: &Path) -> Option<Language> {
    match path.extension()?.to_ascii_lowercase().to_str()? {
        "sql" => Some(Language::Sql),
        "py" => Some(Language::Python),
        _ => None,
    }
}

/// The value of `--dialect`.
pub fn dialect(name: &str) -> Result<Dialect, &'static str> {
    name.parse().map_err(|_| "the dialects are `default` and `trino`")
}

pub fn read_function(path: &Path, abi_files: &[PathBuf]) -> Result<Function, Problem> {
    let language = language_of(path).ok_or_else(|| {
        Problem::invalid(format!("{} is neither SQL nor Python", path.display()))
            .hint("a function's file name ends in `.sql` or `.py`")
    })?;
    let text = read_text(path, MAX_FUNCTION_BYTES)?;
    let abis = read_abis(abi_files)?;
    if text.len() + abis.values().map(String::len).sum::<usize>() > MAX_FUNCTION_BYTES {
        let limit = size(MAX_FUNCTION_BYTES as u64);
        return Err(Problem::invalid(format!("the function and its ABI files exceed {limit}"))
            .hint("keep only the `abi` array of a compiler's output"));
    }
    Ok(Function { abis, ..Function::new(language, text) })
}

/// The text of each, by the name that SQL knows it by.
pub fn read_abis(abi_files: &[PathBuf]) -> Result<BTreeMap<String, String>, Problem> {
    let mut abis = BTreeMap::new();
    for file in abi_files {
        let name = file.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        if abis.insert(name.clone(), read_text(file, MAX_FUNCTION_BYTES)?).is_some() {
            return Err(Problem::invalid(format!("two ABI files are named `{name}`"))
                .hint("SQL refers to an ABI by its file's name, so rename one"));
        }
    }
    Ok(abis)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(name: &str, bytes: &[u8]) -> Result<Function, Problem> {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join(name), bytes).unwrap();
        read_function(&folder.path().join(name), &[])
    }

    #[test]
    fn a_file_saved_on_windows_is_the_same_function() {
        let clean = read("f.sql", b"select 'a\nb'\nfrom logs\n").unwrap();
        assert_eq!(
            read("F.SQL", b"\xef\xbb\xbfselect 'a\r\nb'\r\nfrom logs\r\n"),
            Ok(clean.clone())
        );
        let utf16 = "\u{feff}select 'a\r\nb'\r\nfrom logs\r\n".encode_utf16();
        assert_eq!(read("f.sql", &Vec::from_iter(utf16.flat_map(u16::to_le_bytes))), Ok(clean));
    }

    #[test]
    fn a_lone_carriage_return_ends_a_comment() {
        let function = read("f.sql", b"select * from logs -- only some\rwhere n = 1").unwrap();
        assert_eq!(function.text, "select * from logs -- only some\nwhere n = 1");
    }

    #[test]
    fn another_encoding_is_refused_with_its_line() {
        let latin1 = read("f.sql", b"select 1\n-- caf\xe9\n").unwrap_err();
        assert!(latin1.message.ends_with("is not UTF-8 text: line 2 has an invalid byte"));
        let utf16_without_a_mark = read("f.py", b"s\0e\0").unwrap_err();
        assert!(utf16_without_a_mark.message.contains("is not UTF-8"));
    }

    #[test]
    fn a_huge_file_is_refused() {
        let problem = read("f.sql", &vec![b' '; MAX_FUNCTION_BYTES + 1]).unwrap_err();
        assert!(problem.message.ends_with("is larger than the limit of 4.0 MiB"));
    }
}
