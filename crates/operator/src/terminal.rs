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

/// A moment in seconds since 1970, as in `2027-07-31 18:05 UTC`.
pub fn date(unix_s: u64) -> String {
    let moment =
        i64::try_from(unix_s).ok().and_then(|unix_s| time::UtcDateTime::from_unix_timestamp(unix_s).ok());
    moment.map_or("some far date".to_owned(), |it| {
        format!("{} {:02}:{:02} UTC", it.date(), it.hour(), it.minute())
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_what_a_terminal_would_obey_is_escaped() {
        let line = "Zoë's \"1A\" \x1b[2J\u{9b}\r\n\u{202e}";
        assert_eq!(super::printable(line), r#"Zoë's "1A" \u{1b}[2J\u{9b}\r\n\u{202e}"#);
    }
}
