# K152: a pasted stream key was logged

**Found by** an independent tester (a model). An encoder that got only a key or token as its RTMP stream key or SRT stream ID
was refused, and the log had the whole value as `stream`.

**Cause.** Both formats are valid stream names, and the logger printed any valid name. The refusal's message and
`bad_stream_name` quoted it too.

**Fix.** The name is logged only beside a credential that is or was valid for it. The refusal omits the name, and
`bad_stream_name` omits everything after `?`. Matching the prefixes `sk1_` and `pt1_` was rejected, because it misses JWTs
and truncated values.

**Test.** `TestCredentialInPlaceOfTheStreamNameIsNotLogged` and `TestStreamNameErrorOmitsAPastedToken`. **Cost:** the log
line of an encoder without a valid credential has its address, but no stream name.
