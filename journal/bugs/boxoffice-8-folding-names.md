# boxoffice-8, outside-12, stress-10: a search missed names in capitals

**Found by** the test passes on the box office, on other projects' problems and on odd input.

**How it showed.** `WEISS` missed Weiß, `YILDIZ` missed Yıldız, and `soren` missed Søren.

**Cause.** Letters were lowered one by one, and a stroke is no combining mark.

**Fix.** `spelling::caseless` folds by way of capitals, for searches, and for `erase --matching` if either name is in capitals. Searches also pass Latin letters and punctuation through `deunicode`.
Unicode's own folding keeps `ı` apart from `I`. Passing every alphabet through `deunicode` would make one name of 张 and 章.

**Tests.** The case `boxoffice-8`, and `case_is_folded_in_every_alphabet_and_only_a_search_drops_accents`.
