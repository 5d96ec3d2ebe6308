# Reading catalogs as spreadsheets save them

**The problem.** `import` read `A1-A20` as one seat and `Royal Box` as two, and an item cannot be deleted. It read 22 of 64
generated forms of one small CSV file, and no workbook.

**The choice.** Read whatever has one meaning, and refuse whatever has two, with the line and the way to write each meaning.

| question | options | choice |
| --- | --- | --- |
| Encoding | Guess it; fall back to Windows-1252; be told | One call to `encoding_rs`, which obeys a byte order mark. Anything else needs `--encoding`. A wrong guess would make a wrong name for good. |
| Delimiter | Count characters; find the header | The first of `,` `;` tab and bar that gives a header. Seat cells are full of all four, so counting would mislead. |
| Unknown columns | Refuse; ignore | Ignore, and name them. A misspelled `stock` still fails, since the item then has no supply. |
| `5.000` | Always thousands; always refuse | Thousands in a file with semicolons, where `5,000` is refused. The other way round in any other file. |
| `A1-20`, `1-20` | A range; a label | Refused, unless a neighbour has the same stem, as in `1-1 1-2`. `..` is always a range, and quotes always a label. |
| `Weekend Pass` | Rename it; refuse | Refused, with `Weekend-Pass` suggested. Tills name the item, so the import must not choose for them. |
| Where the reader lives | A feature of `tickets` or `api`; a crate | A crate that only the command links. Cargo unifies features across a workspace build, so a feature would have put it in the Node addon. |

`tickets` lost its catalog and `csv`, and `api` lost `anyhow` and `indicatif`.

**Results.** Of the 64 CSV forms, 37 give the same items. Of 53 xlsx forms, 29 do. One of each has a header alone, and makes
no items. The rest are refused with the cause, and none is misread. They are names with spaces, values such as `n/a`, totals
rows, full-width characters, and `5.000E+03`, which may have been rounded.

| on a loaded machine | time | peak memory |
| --- | --- | --- |
| reading 2 million lines (46 MB, 1% with seats), before | 1.4 s | 250 MB |
| the same, now, with its ranges made into 800,000 seats | 1.4 s | 369 MB |
| reading an xlsx of 1 million rows | 5.7 s | 327 MB |
| importing the 2 million into three local servers | 92 s, of which the command's CPU is 3.3 s | 384 MB |

**What was guessed wrong.** The `csv` crate's line numbers leave out blank lines and a pending line feed, and it accepts a
quote that never closes, which swallowed later items into a seat map. Both are now checked against the text itself.
`calamine` reads a sheet into a full rectangle, so xlsx is read cell by cell. xls and ods have no such reader, so their sheets are measured first.
With one stray cell, an ods file of 1.6 kB took 7.5 GB and 7.5 s, and an xls file of 6 kB took 1.6 GB. Each is now refused in 0.03 s and 20 MB.

A range of letters that passes I or O is refused, since many halls leave those out. `A1 -A20` was two seats, and `1-1 - 1-20` or a range with a minus sign was one.

## What is read, and what is refused

| part | rule |
| --- | --- |
| the header | It needs `scope`, `item`, and `stock` or `seats`, in any order and case, within the first 100 lines. |
| a CSV file | Commas, semicolons, tabs or bars separate its cells. UTF-16 needs a byte order mark. A line with more cells than the header is refused, and so are two unquoted cells that may be one stock or price, as in `2,500,12`. |
| a workbook | A merged cell holds for each of its rows, and hidden rows are read. A number is refused unless its cell shows just that number: not rounded, not a percentage other than a tax rate, and with no digit, point or minus sign that the format adds. An ods cell must show it in the digits 0 to 9, and not as `15.000`. A cell that the spreadsheet has turned into a date or a number is refused. |
| a stock | It may have thousands separators. `5.000` is refused unless the prices have decimal commas. `5,000` needs prices with decimal points, or a comma-separated file with no decimal commas. |
| a price | It has the decimals of its `currency`. A sign must fit that currency, or be the file's only one. With `--decimals 2`, `45` is 4500. With 3, `1,250` is refused if commas separate the cells, or if another price has a decimal point. |
| a tax rate | `20`, `20%` and `5,5 %` are read, and `0.2` is refused. |
| days | Spaces or commas separate them, and `2027-07-30` is one name. A day needs quotes if it has a capital, or looks like a range or another form of date. |
| seats | Spaces or commas separate labels. `A1-A20`, `14A-14F` and `1..20` are ranges. `1-20` is refused, and so is `Royal Box` without quotes. A range of letters must be split at I or O. |
