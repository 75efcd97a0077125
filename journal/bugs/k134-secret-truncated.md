# K134: an S3 secret with `#` or `;` was truncated

Found by an independent tester (a model).

**Symptom.** The node started, and every upload failed with a signature mismatch.

**Cause.** The S3 client's INI parser takes both characters for a comment anywhere.

**Fix.** Static keys are parsed with the same library, with a comment only after a space. Ignoring inline comments altogether
would break files that work today.

**Tests.** `archive.TestSecretKeepsItsCommentCharacters`.

**Cost.** None.
