# `import` blamed the cluster for its own expired device

**Found by** the test pass on the operator's tools.

**How it showed.** After more than `certificate-life` with no import, it failed with "no server answers".

**Cause.** `open_operator` never looked at its device's bar.

**Fix.** An expired importer enrols afresh. Any other bar is reported as it is.

**Test.** `an_import_works_after_the_importers_certificate_has_expired` in `testing/system/listings.rs`.
