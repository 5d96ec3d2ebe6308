# boxoffice-9: an empty `matching` erased everybody

**Found by** the test pass on the box office.

**How it showed.** In TypeScript, erasing a holder by an email address that was `undefined` erased the buyer too.

**Cause.** JSON dropped the field, and no fields stood for everybody.

**Fix.** `Till::erase` takes `None` for everybody, and refuses no fields or a blank one. Every interface passes through it. TypeScript sends an undefined field as a blank one, since dropping one of two fields also matches more people.

**Test.** The box office's tests in the TypeScript and Python SDKs.
