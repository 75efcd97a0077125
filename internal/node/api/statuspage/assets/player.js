import { describeBroadcast } from "./broadcasts.js";
import { createElement, getElement, setChildren } from "./dom.js";
import { runPlayback } from "./playback.js";

/** @import { Broadcast, StreamStatus } from "../types.d.ts" */

/**
 * @typedef {object} Replay
 * @property {string} url
 * @property {string} broadcastId Is "" if the broadcasts could not be listed.
 * @property {"user" | "page-load" | "interruption"} cause An interruption is one of the live video that the page was playing.
 */

/** Chooses what the video element plays from the state of one stream, and says what that is. */
export class Player {
  #video = getElement("player", HTMLVideoElement);
  #modeButton = getElement("player-mode", HTMLButtonElement);
  #broadcastSelect = getElement("broadcast", HTMLSelectElement);
  #playback = new AbortController();
  /** The playlist that is loaded, or "". */
  #url = "";
  /** @type {Replay | undefined} */
  #replay;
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

  /**
   * @param {StreamStatus} stream
   * @param {Broadcast[]} broadcasts
   */
  followStatus(stream, broadcasts) {
    // Without start_offset, the playlist of a new session would begin with the previous one.
    const liveURL = this.#formatURL("index", { start_offset: String(stream.session_start_offset) });
    const replay = (this.#replay = this.#chooseReplay(stream, broadcasts, liveURL));
    const url = replay?.url ?? liveURL;
    if (url !== this.#url) {
      this.#playback.abort();
      this.#playback = new AbortController();
      this.#url = url;
      runPlayback(this.#video, url, Boolean(replay), this.#playback.signal);
    }
    setChildren("player-caption", describePlayback(stream, Boolean(replay)));
    setChildren("playlist-links", this.#renderLink("index", "Live playlist", {}), " · ", this.#renderLink("replay", "Replay playlist", replay?.broadcastId ? { broadcast: replay.broadcastId } : {}));
    this.#renderControls(stream, broadcasts);
  }

  markStateUnknown() {
    setChildren("player-caption", "The stream's current state is unknown.");
    this.#modeButton.hidden = true;
  }

  stopPlayback() {
    this.#playback.abort();
    this.#url = "";
    this.#replay = undefined;
  }

  /**
   * Keeps a replay that is being watched, whatever the stream does. The exception is one that only
   * fills an interruption of the same broadcast.
   * @param {StreamStatus} stream
   * @param {Broadcast[]} broadcasts
   * @param {string} liveURL
   */
  #chooseReplay(stream, broadcasts, liveURL) {
    const [current, latest] = [this.#replay, broadcasts.at(-1)];
    if (current?.cause === "user") return current;
    if (current && this.#video.played.length > 0) {
      const hasResumed = current.cause === "interruption" && stream.state === "live" && current.broadcastId === (latest?.id ?? "");
      return hasResumed ? undefined : current;
    }
    // The live playlist plays to its end, so a short disconnect does not interrupt the video.
    const hasBufferedVideo = this.#url === liveURL && !this.#video.ended && this.#video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA;
    if (stream.state === "live" || hasBufferedVideo) return undefined;
    return this.#newReplay(stream, latest, current?.cause ?? (this.#url ? "interruption" : "page-load"));
  }

  /**
   * Browsers treat a playlist without EXT-X-ENDLIST as live. An end_offset below the committed
   * offset adds that tag.
   * @param {StreamStatus} stream
   * @param {Broadcast | undefined} broadcast
   * @param {Replay["cause"]} cause
   * @returns {Replay}
   */
  #newReplay(stream, broadcast, cause) {
    /** @type {Record<string, string>} */
    const parameters = broadcast ? { broadcast: broadcast.id } : {};
    if (!broadcast?.end_offset && stream.committed_offset > 1) parameters.end_offset = String(stream.committed_offset - 1);
    return { url: this.#formatURL("replay", parameters), broadcastId: broadcast?.id ?? "", cause };
  }

  /**
   * @param {StreamStatus} stream
   * @param {Broadcast[]} broadcasts
   */
  #renderControls(stream, broadcasts) {
    const replay = this.#replay;
    const selectReplay = (/** @type {Replay | undefined} */ selected) => {
      this.#replay = selected;
      this.followStatus(stream, broadcasts);
    };
    this.#modeButton.hidden = Boolean(replay) && stream.state !== "live";
    setChildren("player-mode", replay ? "Watch live" : "Replay");
    this.#modeButton.onclick = () => selectReplay(replay ? undefined : this.#newReplay(stream, broadcasts.at(-1), "user"));
    const options = broadcasts.toReversed().map((broadcast) => createElement("option", { value: broadcast.id }, describeBroadcast(broadcast)));
    setChildren("broadcast", createElement("option", { value: "", hidden: true }, "Choose one"), ...options);
    getElement("broadcast-row", HTMLElement).hidden = broadcasts.length < 2;
    if (this.#broadcastSelect.value !== (replay?.broadcastId ?? "")) this.#broadcastSelect.value = replay?.broadcastId ?? "";
    this.#broadcastSelect.onchange = () => selectReplay(this.#newReplay(stream, broadcasts.find(({ id }) => id === this.#broadcastSelect.value), "user"));
    this.#video.onpointerdown = this.#video.onkeydown = () => {
      if (replay) replay.cause = "user";
    };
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

/**
 * @param {StreamStatus} stream
 * @param {boolean} isReplay
 */
function describePlayback({ state }, isReplay) {
  if (state === "live") return isReplay ? "Replay. The stream is still being published." : "Following the live stream.";
  return `${isReplay ? "Replay" : "The last video received"}. ${state === "ended" ? "The stream has ended" : state === "idle" ? "The publisher sends no media" : "The publisher is disconnected"}.`;
}
