package mutation

// bufferMutants let a payload be recycled while something still uses it.
var bufferMutants = []Mutant{
	{
		Name: "buffer of a disk write", File: "core/segment/replica.go", Test: "testkit/sim.TestFixedSeedsKeepThePromises",
		Original:    "env.RetainChunks(chunks) // For the store.",
		Replacement: "chunks = append(chunks[:0:0], chunks...); env.AbandonChunks(chunks)",
	},
	{
		Name: "buffer of a reader on the owner", File: "core/segment/writer.go", Test: "testkit/sim.TestFixedSeedsKeepThePromises",
		Original:    "env.AbandonChunks(chunks)",
		Replacement: "env.ReleaseChunks(chunks); env.AbandonChunks(chunks)",
	},
	{
		Name: "buffer of a reader on a replica", File: "core/segment/replica.go", Test: "core/segment.TestReplicaRecyclesABufferOnlyWhenNothingRefersToIt",
		Original:    "env.AbandonChunks(committed)",
		Replacement: "env.ReleaseChunks(committed)",
	},
	{
		Name: "buffer of a resend", File: "node/transport/stripe_writer.go", Test: "node/transport.TestPooledPayloadIsRecycledAfterItsLastResend",
		Original:    "writer.addFrame(&sent.frame)",
		Replacement: "writer.addFrame(&sent.frame); env.ReleaseChunks(env.GetPooledChunks(sent.message)); sent.message = nil",
	},
}
