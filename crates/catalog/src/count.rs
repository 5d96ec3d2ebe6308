//! Reading a stock: a whole number, as a spreadsheet of any country formats it.

/// The mark in the likes of `5.000`, which may be five or five thousand. [`read`] takes it for a thousands separator.
pub fn doubtful_mark(text: &str) -> Option<char> {
    let (before, after) = text.split_once(['.', ','])?;
    let is_doubtful = after.len() == 3 && before.len() <= 3 && is_digits(before) && is_digits(after);
    text[before.len()..].chars().next().filter(|_| is_doubtful)
}

pub fn read(text: &str) -> Result<u64, String> {
    if let Ok(count) = text.parse() {
        return Ok(count);
    }
    let whole = match text.rsplit_once(['.', ',']) {
        _ if doubtful_mark(text).is_some() => text,
        // Three zeros after a mark that also comes earlier are the last group of thousands.
        Some((before, after))
            if after.bytes().all(|digit| digit == b'0')
                && !before.contains(&text[before.len()..=before.len()]) =>
        {
            before
        }
        _ => text,
    };
    let count = ungrouped(whole).and_then(|digits| digits.parse().ok());
    count.ok_or_else(|| format!("the stock {text:?} is not a whole number"))
}

/// The digits of `1234567`, `1,234,567`, `1 234 567` or `12,34,567`.
pub fn ungrouped(text: &str) -> Option<String> {
    let is_separator = |c: &char| c.is_whitespace() || matches!(c, ',' | '.' | '\'' | '’');
    let Some(separator) = text.chars().find(is_separator) else { return Some(text.into()) };
    let groups = Vec::from_iter(text.split(separator));
    let [first, middle @ .., last] = &groups[..] else { return None };
    let is_grouped = first.len() <= 3
        && !first.starts_with('0')
        && middle.iter().all(|group| (2..=3).contains(&group.len()))
        && last.len() == 3;
    (is_grouped && groups.iter().all(|group| is_digits(group))).then(|| groups.concat())
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
