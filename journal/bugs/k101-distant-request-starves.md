# K101: an end, deletion or key reset on a distant node lost to the publisher

Found by an independent tester (a model).

**Symptom.** With 120 ms to the other sites, one request in five failed after 8 retries, and the publisher stayed live with a revoked key.

**Cause and fix.** As for [K108](k108-distant-session-starves.md): these requests have precedence too (L7).

**Test.** `TestDistantRequestDisplacesAReconnectingPublisher`. **Cost.** That of K108.
