import { RequestError } from "./api.js";
import { formatDuration, formatTime, listBroadcasts } from "./broadcasts.js";
import { createElement, getElement, setChildren } from "./dom.js";

/** @import { Broadcast, StreamStatus } from "../types.d.ts" */

const [pageSize, maxPageCount] = [1000, 5];

/** Lists the broadcasts of one stream, each with a button that plays it. */
export class BroadcastList {
  /** @type {Broadcast[]} */
  #broadcasts = [];
  /** The fields of the status that the list was last requested for. */
  #version = "";
  #isLoading = false;
  #name;
  #token;
  #signal;

  /**
   * @param {string} name
   * @param {string} token
   * @param {AbortSignal} signal
   * @param {(broadcast: Broadcast) => void} playBroadcast
   */
  constructor(name, token, signal, playBroadcast) {
    this.#name = name;
    this.#token = token;
    this.#signal = signal;
    for (const id of ["broadcasts", "broadcasts-summary"]) setChildren(id);
    getElement("broadcasts", HTMLElement).onclick = ({ target }) => {
      const broadcast = this.#broadcasts.find(({ id }) => target instanceof HTMLButtonElement && id === target.value);
      if (broadcast) playBroadcast(broadcast);
    };
  }

  /**
   * Requests the list again if stream shows that it may have changed.
   * @param {StreamStatus} stream
   */
  async followStatus(stream) {
    const version = [stream.state, stream.start_offset, stream.broadcast_start_offset].join();
    // The list has a broadcast only some time after its first byte.
    const hasUnlistedBytes = stream.committed_offset > (this.#broadcasts.length === 0 ? stream.start_offset : (this.#broadcasts.at(-1)?.end_offset ?? Infinity));
    if (this.#isLoading || (version === this.#version && !hasUnlistedBytes)) return;
    this.#isLoading = true;
    try {
      const { broadcasts, isComplete } = await listBroadcasts({ stream: this.#name, limit: String(pageSize) }, maxPageCount, this.#token, this.#signal);
      if (this.#signal.aborted) return;
      [this.#broadcasts, this.#version] = [broadcasts, version];
      setChildren("broadcasts", ...broadcasts.toReversed().map(renderBroadcast));
      setChildren("broadcasts-summary", !isComplete ? `Only the first ${broadcasts.length} are shown. “baton list” has all.` : broadcasts.length === 0 ? "None is retained." : "");
      if (!isComplete) return; // #isLoading stays set, since another request would return the same.
    } catch (error) {
      if (!(error instanceof RequestError)) throw error;
      if (!this.#signal.aborted) setChildren("broadcasts-summary", `The list may be out of date. ${error.message}`);
    }
    this.#isLoading = false;
  }
}

/** @param {Broadcast} broadcast */
function renderBroadcast(broadcast) {
  return createElement("li", {}, `${formatTime(broadcast.started_at)} · ${formatDuration(broadcast)}`, createElement("button", { value: broadcast.id }, "Play"));
}
