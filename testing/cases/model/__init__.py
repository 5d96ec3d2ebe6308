"""A box office that trades at random, beside a model that says what each answer must be.

`books` and `money` are the model, and `venue` ties it to real processes. `selling`, `changing`, `admitting`, `closing` and
`faults` have the steps. `judging` compares the store with the model.

One step runs at a time, and a till that is online syncs around each. A sale that an offline till has changed is left to that till.
So each request has one right answer, however slow the machine is.
"""
