//! Terminal output. Unlike `println!`, these functions do not panic on a closed pipe.

use std::borrow::Cow;
use std::fmt::Display;
use std::io::{self, Write};

use anyhow::Result;
use serde::Serialize;

#[derive(Debug, thiserror::Error)]
#[error("cannot write to standard output")]
pub struct OutputError(#[source] pub io::Error);

pub fn print_text(text: &str) -> Result<()> {
    Ok(io::stdout().write_all(text.as_bytes()).map_err(OutputError)?)
}

pub fn print_line(line: impl Display) -> Result<()> {
    print_text(&format!("{line}\n"))
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_line(format_json(value))
}

/// Also escapes the control characters that JSON permits in a string.
pub fn format_json(value: &impl Serialize) -> String {
    let json = serde_json::to_string(value).expect("every printed map has string keys");
    replace_controls(&json, |character| format!("\\u{:04x}", u32::from(character)))
}

/// Prints to standard error. A failure is ignored, because no stream remains to report it on.
pub fn print_notice(line: impl Display) {
    let _ = writeln!(io::stderr(), "{line}");
}

/// Aligns the columns of `rows`. The result has no final newline.
pub fn format_table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<[String; N]> = rows.into_iter().collect();
    // The last column needs no padding, and may hold one very long cell.
    let get_width =
        |column: usize| rows.iter().map(|row| row[column].chars().count()).max().filter(|_| column < N - 1);
    let widths: [usize; N] = std::array::from_fn(|column| get_width(column).unwrap_or(0));
    let format_row = |row: &[String; N]| {
        let cells: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        cells.trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

pub fn format_table_with_header<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    format_table(std::iter::once(header.map(String::from)).chain(rows))
}

/// Whether `character` can move the cursor, start an escape sequence or reorder the line.
fn is_terminal_control(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Returns a key or metadata string unchanged if it prints unambiguously, and otherwise quoted and escaped.
pub fn escape_value(value: &str) -> Cow<'_, str> {
    let is_ambiguous = value.contains(is_terminal_control) || value.starts_with('"') || value.trim() != value;
    if is_ambiguous { format!("{value:?}").into() } else { value.into() }
}

/// Escapes the control characters of a message that may embed user text.
pub fn escape_message(message: &str) -> String {
    replace_controls(message, |character| character.escape_default().to_string())
}

fn replace_controls(text: &str, escape_control: impl Fn(char) -> String) -> String {
    let (mut escaped, mut start) = (String::with_capacity(text.len()), 0);
    for (index, character) in text.char_indices().filter(|&(_, character)| is_terminal_control(character)) {
        escaped.extend([&text[start..index], &escape_control(character)]);
        start = index + character.len_utf8();
    }
    escaped + &text[start..]
}

/// Like [`escape_message`], but keeps line ends.
pub fn escape_lines(message: &str) -> String {
    message.lines().map(escape_message).collect::<Vec<_>>().join("\n")
}

/// Quotes one argument of a suggested Bash command. The result contains no control character.
pub fn quote_shell_word(word: &str) -> String {
    let is_plain = |character: char| character.is_ascii_alphanumeric() || "-_.,:/=@".contains(character);
    if word.contains(is_terminal_control) {
        format!("$'{}'", word.as_bytes().escape_ascii())
    } else if word.is_empty() || !word.chars().all(is_plain) {
        format!("'{}'", word.replace('\'', r"'\''"))
    } else {
        word.to_owned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escape_only_ambiguous_values() {
        for value in ["u1/cat.jpg", "猫 の 写真", r"a\nb", "it's"] {
            assert_eq!(escape_value(value), value);
        }
        assert_eq!(escape_value("a\nb\u{1b}[2J\u{9b}\u{202e}"), r#""a\nb\u{1b}[2J\u{9b}\u{202e}""#);
        assert_eq!(escape_value(r#""a\nb""#), r#""\"a\\nb\"""#);
        assert_eq!(escape_value("key "), r#""key ""#);
    }

    #[test]
    fn round_trip_quoted_words_through_bash() {
        for word in ["plain/key", "", "it's $HOME `id` *", "line\nbreak's \\ \"é\"\u{1b}"] {
            let script = format!("printf %s {}", quote_shell_word(word));
            assert!(!script.contains(is_terminal_control));
            let output = std::process::Command::new("bash").args(["-c", &script]).output().unwrap();
            assert_eq!(String::from_utf8(output.stdout).unwrap(), word);
        }
    }
}
