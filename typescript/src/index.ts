export { deleteSavedBacklog, listSavedBacklogs, type SavedBacklog } from "./backlog_store.js";
export { BatonError } from "./error.js";
export { type EncodedAudioFrame, type EncodedVideoFrame, FrameWriter, type FrameWriterOptions } from "./frame_writer.js";
export type { ChunkOptions } from "./protocol.js";
export { Publisher, type PublisherOptions, type PublisherStatus } from "./publisher.js";
