# ford-2: `import` was refused as expired after a give-up

**Found by** a model's test of the give-up's fixes. It came with the fix of [badge-1](badge-1-token-used-in-a-lost-region.md).

**How it showed.** The root was forced and a region given up. In a second operator's directory, `import` then failed with "the token has expired", however often it was run.

**Cause.** That directory still named the lost servers as hosts, so its tokens looked like those from before the loss.

**Fix.** A command's own token is not judged by its hosts. It is used at once and shown to nobody.

**What is left.** A token that `seamline token` makes there is still refused, until any `cluster` command has run there. It has no date of issue, and `token` calls no server, so nothing tells it from one that the lost region used.

**Tests.** The cases `ford-2`, and `ford-2-token` for what is left.
