# Health checks filled the log

**Problem.** Each TCP check of an RTMP port was logged and counted as a failed encoder. The agent printed it too, and exited with 1 if such a connection was open at its stop.

**Choice.** A connection that closes or times out before its first RTMP byte is no encoder. It may have sent a PROXY protocol header or completed a TLS handshake.
The peer port applies the same rule. A lower rate limit was rejected: checks would use it up, and hide real failures.

Ignoring every network error was a wrong first attempt. Go reports a TLS alert as one, and an encoder that rejects the certificate must still be logged.

**Tests.** `TestHealthChecksAreNotLogged`, `TestAgentDoesNotReportHealthChecks`, `TestEncoderThatRejectsTheCertificateIsLogged`.
