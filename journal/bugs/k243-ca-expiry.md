# K243: the CA's expiry raised no alert

**Found by** an independent tester (a model). The expiry metric showed 365 days while the CA had 5 left.

**Cause.** It covered only the two leaf certificates. **Fix.** It covers the verified chain of the peer certificate. The issuers of
a public client certificate are left out, since clients may build another chain.

**Test.** `TestPeerCredentialsExpireWithTheirAuthority`. **Cost:** none.
