// The fields of protocol/status.go that the page uses.

export interface StreamStatus {
  name: string;
  state: "live" | "disconnected" | "ended";
  epoch: number;
  owner: string;
  start_offset: number;
  session_start_offset: number;
  /** Earlier releases omit it. */
  broadcast_start_offset?: number;
  committed_offset: number;
  publisher?: PublisherHealth;
  connections?: ConnectionStatus[];
  segments: SegmentStatus[];
  next_before?: number;
}

export interface PublisherHealth {
  bits_per_second: number;
  address?: string;
  report_age_ms?: number;
  uplink?: {
    backlog_ms: number;
    paths: { interface: string; connections: number; round_trip_ms: number; bits_per_second: number }[] | null;
  };
}

export interface ConnectionStatus {
  node: string;
  protocol: string;
  address?: string;
  started_at: string;
  ended_at?: string;
  end_reason?: string;
}

export interface SegmentStatus {
  epoch: number;
  owner: string;
  start_offset: number;
  end_offset: number;
  replicas: string[];
}

export interface StreamList {
  streams: { name: string; owner: string; backlog_ms?: number }[];
  next_after?: string;
  unreachable_nodes?: string[];
  unknown_streams?: string[];
}

export interface Broadcast {
  id: string;
  stream: string;
  started_at: string;
  ended_at: string | null;
  end_offset: number | null;
}

export interface ClusterStatus {
  node: string;
  ready: boolean;
  not_ready_reason?: { message: string };
  awaited_nodes?: string[];
  under_replicated_segments: number;
  lagging_segments: number;
  counts_complete: boolean;
  settings?: { nodes: string[] }[];
  nodes: NodeStatus[];
}

export interface NodeStatus {
  name: string;
  site: string;
  region: string;
  url: string;
  state: "active" | "draining" | "lost" | "removed";
  reachable: boolean;
  round_trip_ms: number;
  accepts_segments: boolean;
  open_segment_count: number;
}
