package lease

import "github.com/covey-live/baton/internal/core/env"

var (
	refusalsMetric            = &env.Metric{Name: "baton_lease_refusals_total", Help: "Prepare requests that this acceptor refused as obsolete."}
	supersededRepliesMetric   = &env.Metric{Name: "baton_lease_superseded_replies_total", Help: "Replies discarded because their acceptor has a later incarnation."}
	roundTimeoutsMetric       = &env.Metric{Name: "baton_lease_round_timeouts_total", Help: "Rounds that ended without a majority of replies."}
	retransmissionsMetric     = &env.Metric{Name: "baton_lease_retransmissions_total", Help: "Times that a round resent its request."}
	finishedRegistersMetric   = &env.Metric{Name: "baton_lease_finished_registers_total", Help: "Unconfirmed register values that a read wrote back."}
	catchUpRepeatsMetric      = &env.Metric{Name: "baton_lease_catch_up_repeats_total", Help: "Registrations repeated because a peer restarted."}
	catchUpRestartsMetric     = &env.Metric{Name: "baton_lease_catch_up_restarts_total", Help: "Catch-ups restarted because this acceptor was shown a higher incarnation of itself."}
	verifiedRestartsMetric    = &env.Metric{Name: "baton_lease_verified_restarts_total", Help: "Starts at which the register store matched the restart witness."}
	blockingReadsMetric       = &env.Metric{Name: "baton_lease_blocking_reads_total", Help: "Reads of the register store during which the node ran no other event."}
	fetchedRegistersMetric    = &env.Metric{Name: "baton_lease_fetched_registers_total", Help: "Registers received in catch-up and shard moves."}
	handoversMetric           = &env.Metric{Name: "baton_lease_handovers_total", Help: "Shards whose state this node merged from their previous group."}
	storeFailuresMetric       = &env.Metric{Name: "baton_lease_store_failures_total", Help: "Register store failures, after which this node does not vote."}
	transientReadErrorsMetric = &env.Metric{Name: "baton_lease_transient_read_errors_total", Help: "Register reads that failed for lack of a resource, such as file descriptors."}

	counters = []*env.Metric{
		refusalsMetric, supersededRepliesMetric, roundTimeoutsMetric, retransmissionsMetric, finishedRegistersMetric,
		catchUpRepeatsMetric, catchUpRestartsMetric, fetchedRegistersMetric, handoversMetric, storeFailuresMetric, transientReadErrorsMetric,
		verifiedRestartsMetric, blockingReadsMetric,
	}

	lostShardsMetric = &env.Metric{Name: "baton_lease_lost_shards", Help: "Shards in which this node does not vote because no majority of the acceptors still has its registers."}
	mapVersionMetric = &env.Metric{Name: "baton_cluster_map_version", Help: "Version of this node's cluster map."}
)
