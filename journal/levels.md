# Levels: one rule shares stock among tills and sites

**Problem.** Whoever asked first got a whole forecast. Once stock was short, the root gathered every slice, long before the end, and every claim then crossed the backbone. A till that was given short measure rested for 15 s or more.
[Two](rations.md) [attempts](grant-policy.md#first-come-most-served) to even things out lost on real processes, because they recalled what the backlog's tills had asked to `hold`.

**Choice.** [One rule](../docs/tour/sharing.md) at both steps, and holds that are firm.
