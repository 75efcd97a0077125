import { createElement, getElement, setChildren } from "./dom.js";
import { runPlayback } from "./playback.js";

/** @import { StreamStatus } from "../types.d.ts" */

/** Chooses what the video element plays from the state of one stream, and says what that is. */
export class Player {
  #video = getElement("player", HTMLVideoElement);
  #modeButton = getElement("player-mode", HTMLButtonElement);
  #playback = new AbortController();
  /** The playlist that is loaded, or "". */
  #url = "";
  /**
   * The status at the time when the user asked for a replay, or at the latest stop of the stream since.
   * @type {StreamStatus | undefined}
   */
  #replayedStatus;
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
    if (this.#replayedStatus?.session_start_offset !== stream.session_start_offset) this.#replayedStatus = undefined;
    let startPosition = 0;
    // Only a live stream needs a fixed end for its replay. Any other is replayed whole, from where the user is.
    if (this.#replayedStatus && stream.state !== "live") {
      if (this.#replayedStatus.start_offset === stream.start_offset) startPosition = this.#video.currentTime;
      this.#replayedStatus = stream;
    }
    // Without start_offset, the playlist of a new session would begin with the previous one.
    const liveURL = this.#formatURL("index", { start_offset: String(stream.session_start_offset) });
    // The live playlist plays to its end, so a short disconnect does not interrupt the video.
    const hasBufferedVideo = this.#url === liveURL && !this.#video.ended && !this.#video.error && this.#video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA;
    const isReplay = Boolean(this.#replayedStatus) || (stream.state !== "live" && !hasBufferedVideo);
    const url = isReplay ? this.#formatReplayURL(this.#replayedStatus ?? stream) : liveURL;
    if (url !== this.#url) {
      this.stopPlayback();
      this.#url = url;
      runPlayback(this.#video, url, isReplay, startPosition, this.#playback.signal);
    }
    setChildren("player-caption", describePlayback(stream, isReplay) + (isReplay ? describeTrim(stream) : ""));
    setChildren("playlist-links", this.#renderLink("index", "Live playlist"), " · ", this.#renderLink("replay", "Replay playlist"));
    this.#modeButton.hidden = isReplay && stream.state !== "live";
    setChildren("player-mode", isReplay ? "Watch live" : "Replay");
    this.#modeButton.onclick = () => {
      this.#replayedStatus = isReplay ? undefined : stream;
      this.followStatus(stream);
    };
  }

  markStateUnknown() {
    setChildren("player-caption", "The stream's current state is unknown.");
    this.#modeButton.hidden = true;
  }

  stopPlayback() {
    this.#playback.abort();
    this.#playback = new AbortController();
    this.#url = "";
  }

  /**
   * Browsers treat a playlist without EXT-X-ENDLIST as live. An end_offset below the committed
   * offset adds that tag.
   * @param {StreamStatus} stream
   */
  #formatReplayURL(stream) {
    const startOffset = stream.broadcast_start_offset ?? 0;
    const endOffset = stream.committed_offset - 1;
    const range = { start_offset: String(startOffset) };
    return this.#formatURL("replay", stream.state === "ended" || endOffset <= startOffset ? range : { ...range, end_offset: String(endOffset) });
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
   */
  #renderLink(playlist, text) {
    return createElement("a", { href: this.#formatURL(playlist, {}), title: "Allows reading only this stream, until your token expires" }, text);
  }
}

/**
 * @param {StreamStatus} stream
 * @param {boolean} isReplay
 */
function describePlayback({ state }, isReplay) {
  if (state === "live") return isReplay ? "Replay. The stream is still being published." : "Following the live stream.";
  return `${isReplay ? "Replay" : "The last video received"}. ${state === "ended" ? "The stream has ended" : "The publisher is disconnected"}.`;
}

/** @param {StreamStatus} stream */
function describeTrim(stream) {
  if (stream.start_offset > 0 && stream.start_offset === stream.committed_offset) return " Retention or a deletion has removed all of its video.";
  return stream.start_offset > (stream.broadcast_start_offset ?? 0) ? " Retention has removed the beginning of the broadcast." : "";
}
