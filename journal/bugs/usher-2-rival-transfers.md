# usher-2: a gate that lacked a sale admitted the loser of two transfers

Two tills transferred one ticket while the servers were down. A gate whose list lacked the sale heard both, and admitted whichever code came first. The rightful heir could then be refused as a duplicate.

**Cause.** Transfers were settled only among lines whose rows were present, and the line that was sold had none. [An earlier fix](usher-gates-and-tills.md) added a second rule for that case, which knew of refunds of an heir's forebears, and nothing of its rivals.

**Fix.** The one rule now stands a line in for each absent parent, with the places that its heirs have. The second rule is gone. Tests: `dark_gates::a_gate_whose_list_lacks_the_sale_settles_rival_transfers_as_the_list_will`, and every case in `books::transfers`, which is now also settled without the sale.

**What a gate cannot know.** A transfer that it has neither the row nor a hint of may be the winner. Its verdict then says `on_trust`.
