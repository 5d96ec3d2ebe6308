//! Text for a terminal. Keys, values and names come from devices, which must not get to move a cursor, clear a
//! screen or fake a line.

/// One line, with control characters and those that reverse the direction of text written as escapes.
pub fn printable(line: &str) -> String {
    let mut printable = String::with_capacity(line.len());
    for character in line.chars() {
        if character.is_control() || matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}') {
            printable.extend(character.escape_default());
        } else {
            printable.push(character);
        }
    }
    printable
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_what_a_terminal_would_obey_is_escaped() {
        let line = "Zoë's \"1A\" \x1b[2J\u{9b}\r\n\u{202e}";
        assert_eq!(super::printable(line), r#"Zoë's "1A" \u{1b}[2J\u{9b}\r\n\u{202e}"#);
    }
}
