// The fields of protocol/status.go that the page uses.

export interface StreamStatus {
  state: "live" | "disconnected" | "ended";
  epoch: number;
  owner: string;
  start_offset: number;
  session_start_offset: number;
  committed_offset: number;
  segments: SegmentStatus[];
  next_before?: number;
}

export interface SegmentStatus {
  epoch: number;
  owner: string;
  start_offset: number;
  end_offset: number;
  replicas: string[];
}

export interface StreamList {
  streams: { name: string; owner: string }[];
  next_after?: string;
  unreachable_nodes?: string[];
}

export interface ClusterStatus {
  node: string;
  ready: boolean;
  not_ready_reason?: { message: string };
  awaited_nodes?: string[];
  under_replicated_segments: number;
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
