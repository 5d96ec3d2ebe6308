# shown-price: `import` took a price that its cell showed as another number

**Found by** a review of the known issues, which listed it with no test.

**How it showed.** A cell that showed `13` sold for 12.50, and one that showed `15%` for 0.15.

**Cause.** A number in a column of amounts was read as stored, whatever its format.

**Fix.** A number that is shown rounded or scaled has two meanings, and is refused with its line. An xlsx or xls file is judged by the cell's format, and an ods file by the text that it shows.

**Cost.** Such a workbook needs its format changed before it imports.

**Tests.** The cases `shown-price`, on files that LibreOffice saves, and `a_format_shows_a_number_unless_it_rounds_or_scales_it`.
