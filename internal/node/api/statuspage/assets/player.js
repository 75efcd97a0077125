import { formatTime } from "./broadcasts.js";
import { createElement, getElement, setChildren } from "./dom.js";
import { holdPicture, releasePicture } from "./held_picture.js";
import { runPlayback } from "./playback.js";

/** @import { Broadcast, StreamStatus } from "../types.d.ts" */

/**
 * Chooses what the video element plays for one stream, and says what that is. It starts live if the stream
 * is, and otherwise with a replay. Once a replay has started, only the user leaves it.
 */
export class Player {
  #video = getElement("player", HTMLVideoElement);
  #modeButton = getElement("player-mode", HTMLButtonElement);
  #playback = new AbortController();
  /** The playlist that is loaded, or "". */
  #url = "";
  /** @type {StreamStatus | undefined} */
  #status;
  /**
   * Is undefined while the player is live. It has an ended broadcast from the list, or the status of the
   * latest broadcast when its replay began, or at its latest stop since. hasMissedEnd says that the next
   * broadcast has begun, although no status showed the end of this one.
   * @type {{ broadcast: Broadcast } | { status: StreamStatus, hasMissedEnd?: boolean } | undefined}
   */
  #replay;
  /** Where the replay continues when it is loaded again, in seconds. */
  #position = 0;
  #streamPath;
  #readToken;

  /**
   * @param {string} streamPath
   * @param {string} readToken Allows only reading this stream, since it appears in URLs.
   */
  constructor(streamPath, readToken) {
    this.#streamPath = streamPath;
    this.#readToken = readToken;
  }

  /** @param {StreamStatus} stream */
  followStatus(stream) {
    const replayed = this.#replay && "status" in this.#replay ? this.#replay.status : undefined;
    // A replay has a fixed end, which moves once its broadcast stops. After a trim its times would differ.
    const hasSameStart = replayed && stream.start_offset <= getFirstOffset(replayed);
    const isSameRange = hasSameStart && replayed.broadcast_start_offset === stream.broadcast_start_offset;
    if (hasSameStart && !isSameRange && replayed.state !== "ended") this.#replay = { status: replayed, hasMissedEnd: true };
    const hasStarted = this.#position > 0 || this.#video.played.length > 0;
    if (stream.state !== "live" && (!this.#status || isSameRange || (replayed && !hasStarted))) this.#replay = { status: stream };
    if (stream.state === "live" && replayed && replayed.state !== "live" && !hasStarted) this.#replay = undefined;
    this.#status = stream;
    this.#render(stream);
  }

  /** @param {Broadcast} broadcast */
  playBroadcast(broadcast) {
    if (this.#status) this.#select(this.#status, broadcast.ended_at ? { broadcast } : { status: this.#status });
    this.#video.scrollIntoView({ block: "nearest" });
  }

  /**
   * @param {StreamStatus} stream
   * @param {{ broadcast: Broadcast } | { status: StreamStatus } | undefined} replay
   */
  #select(stream, replay) {
    this.stopPlayback();
    [this.#replay, this.#position] = [replay, 0];
    this.#render(stream);
  }

  /** @param {StreamStatus} stream */
  #render(stream) {
    const replay = this.#replay;
    const broadcast = replay && "broadcast" in replay ? replay.broadcast.id : formatBroadcastID(replay?.status ?? stream);
    const url = !replay ? this.#formatLiveURL(stream) : "status" in replay && !replay.hasMissedEnd ? this.#formatReplayURL(replay.status) : this.#formatURL("replay", { broadcast });
    if (url !== this.#url) {
      const isPaused = Boolean(replay) && this.#video.paused && this.#video.played.length > 0 && this.#url !== "";
      if (replay && this.#url) holdPicture(this.#video);
      else releasePicture(this.#video);
      this.stopPlayback();
      this.#url = url;
      runPlayback(this.#video, url, replay && { position: this.#position, isPaused }, this.#playback.signal);
    }
    const subject = replay && "broadcast" in replay ? `Replay of ${formatTime(replay.broadcast.started_at)}` : "Replay";
    setChildren("player-caption", describePlayback(stream, replay && subject) + (replay ? describeTrim(stream, replay) : ""));
    const replayLink = this.#renderLink("replay", "Replay playlist", { broadcast });
    setChildren("playlist-links", this.#renderLink("index", "Live playlist", {}), " · ", replayLink);
    this.#modeButton.hidden = Boolean(replay) && stream.state !== "live";
    setChildren("player-mode", replay ? "Watch live" : "Replay");
    this.#modeButton.onclick = () => this.#select(stream, replay ? undefined : { status: stream });
  }

  markStateUnknown() {
    setChildren("player-caption", "The stream's current state is unknown.");
    this.#modeButton.hidden = true;
  }

  stopPlayback() {
    if (this.#replay && this.#url) this.#position = this.#video.currentTime || this.#position;
    this.#playback.abort();
    this.#playback = new AbortController();
    this.#url = "";
  }

  /**
   * Without start_offset, the playlist of a new session would begin with the previous one. Chromium starts three
   * segments from the end and reloads once per target duration, so a target above the segments' length starves it.
   * @param {StreamStatus} stream
   */
  #formatLiveURL(stream) {
    return this.#formatURL("index", { start_offset: String(Math.max(stream.session_start_offset, stream.broadcast_start_offset ?? 0)), target_duration: "1" });
  }

  /**
   * Browsers treat a playlist without EXT-X-ENDLIST as live. An end_offset below the committed
   * offset adds that tag. Without an end_offset, the playlist would continue with the next broadcast.
   * @param {StreamStatus} stream
   */
  #formatReplayURL(stream) {
    const startOffset = stream.broadcast_start_offset ?? 0;
    const endOffset = stream.committed_offset - (stream.state === "ended" ? 0 : 1);
    const range = { start_offset: String(startOffset) };
    return this.#formatURL("replay", endOffset <= startOffset ? range : { ...range, end_offset: String(endOffset) });
  }

  /**
   * @param {string} playlist
   * @param {Record<string, string>} parameters
   */
  #formatURL(playlist, parameters) {
    return `${this.#streamPath}/hls/${playlist}.m3u8?${new URLSearchParams({ ...parameters, token: this.#readToken })}`;
  }

  /**
   * @param {string} playlist
   * @param {string} text
   * @param {Record<string, string>} parameters
   */
  #renderLink(playlist, text, parameters) {
    return createElement("a", { href: this.#formatURL(playlist, parameters), title: "Allows reading only this stream, until your token expires" }, text);
  }
}

/** @param {StreamStatus} stream */
function formatBroadcastID(stream) {
  return `${stream.name}~${stream.broadcast_start_offset ?? 0}`;
}

/** @param {StreamStatus} stream */
function getFirstOffset(stream) {
  return Math.max(stream.start_offset, stream.broadcast_start_offset ?? 0);
}

/**
 * @param {StreamStatus} stream
 * @param {string} [replayName]
 */
function describePlayback({ state }, replayName) {
  if (state === "live") return replayName ? `${replayName}. The stream is still being published.` : "Following the live stream.";
  return `${replayName ?? "The last video received"}. ${state === "ended" ? "The stream has ended" : "The publisher is disconnected"}.`;
}

/**
 * @param {StreamStatus} stream The latest status.
 * @param {{ broadcast: Broadcast } | { status: StreamStatus }} replay
 */
function describeTrim(stream, replay) {
  const startOffset = "broadcast" in replay ? Number(replay.broadcast.id.split("~").at(-1)) : (replay.status.broadcast_start_offset ?? 0);
  const replayEnd = "broadcast" in replay ? (replay.broadcast.end_offset ?? Infinity) : replay.status.committed_offset;
  const latestStart = stream.broadcast_start_offset ?? 0;
  const hasKnownEnd = "broadcast" in replay || replay.status.state === "ended";
  const broadcastEnd = hasKnownEnd ? replayEnd : latestStart === startOffset ? stream.committed_offset : latestStart;
  if (stream.start_offset > 0 && stream.start_offset >= broadcastEnd) return " Retention or a deletion has removed all of its video.";
  if (stream.start_offset <= startOffset) return "";
  return stream.start_offset >= replayEnd ? " Retention has removed this part. The broadcast's Play button has the rest." : " Retention has removed the beginning of the broadcast.";
}
