// Keeps the unacked chunks of a browser's publishers in IndexedDB, so that they outlive the page. A record has
// the key [backlog ID, chunk index]. A running publisher holds the Web Lock of its backlog ID.

import type { Backlog } from "./backlog.js";
import { chunkHeaderBytes } from "./protocol.js";

const databaseName = "baton-backlogs";
const storeName = "chunks";
/** Bounds what one transaction copies on the main thread. */
const maxBatchBytes = 4 << 20;
const closeTimeoutMs = 1000;

type ChunkKey = [id: string, index: number];

/** The unacked bytes of a Publisher that has stopped, or whose page was closed or has crashed. */
export interface SavedBacklog {
  /** The stream's name, the start time and a random suffix. It is a valid file name. */
  id: string;
  /** The stream may have the first of these bytes. */
  data: Blob;
}

/** Node.js has neither, and a page without https:// has no locks. */
function hasStore(): boolean {
  return "indexedDB" in globalThis && "locks" in navigator;
}

/** Resolves to the result of useStore once the transaction is committed. */
async function runTransaction<Result>(mode: IDBTransactionMode, useStore: (store: IDBObjectStore) => Result): Promise<Result> {
  const database = await new Promise<IDBDatabase>((resolve, reject) => {
    const request = indexedDB.open(databaseName);
    request.onupgradeneeded = () => request.result.createObjectStore(storeName);
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
  return new Promise<Result>((resolve, reject) => {
    const transaction = database.transaction(storeName, mode);
    const result = useStore(transaction.objectStore(storeName));
    transaction.oncomplete = () => resolve(result);
    transaction.onabort = () => reject(transaction.error);
  }).finally(() => database.close());
}

function selectChunks(id: string, endIndex = Infinity): IDBKeyRange {
  return IDBKeyRange.bound([id, -1], [id, endIndex], false, true);
}

/** Returns the saved backlogs of this origin, except those of running publishers. Each stays until deleteSavedBacklog. */
export async function listSavedBacklogs(): Promise<SavedBacklog[]> {
  if (!hasStore()) return [];
  const keys = (await runTransaction("readonly", (store) => store.getAllKeys())).result as ChunkKey[];
  const { held = [] } = await navigator.locks.query();
  const backlogs: SavedBacklog[] = [];
  for (const id of new Set(keys.map(([id]) => id))) {
    if (held.some((lock) => lock.name === id)) continue;
    const payloads = (await runTransaction("readonly", (store) => store.getAll(selectChunks(id)))).result;
    if (payloads.length > 0) backlogs.push({ id, data: new Blob(payloads) });
  }
  return backlogs;
}

export async function deleteSavedBacklog(id: string): Promise<void> {
  if (hasStore()) await runTransaction("readwrite", (store) => store.delete(selectChunks(id)));
}

/** Mirrors a Backlog in the background. Nothing waits for it, and the next save retries a failure. */
export class BacklogStore {
  readonly id: string;
  /** The store has the chunks from firstIndex to endIndex. */
  private firstIndex = 0;
  private endIndex = 0;
  /** The last save. isSaveQueued is set until it starts. */
  private saving = Promise.resolve();
  private isSaveQueued = false;
  private releaseLock?: () => void;

  constructor(
    stream: string,
    private readonly backlog: Backlog,
  ) {
    this.id = `${stream}-${new Date().toISOString().replace(/[-:]|\.\d+/g, "")}-${Math.random().toString(36).slice(2, 10)}`;
    const closed = new Promise<void>((resolve) => (this.releaseLock = resolve));
    if (hasStore()) navigator.locks.request(this.id, () => closed).catch(() => {}); // A browser that denies it denies IndexedDB too.
  }

  /** Resolves once the store equals the backlog as it was at some time after the call, or has failed. */
  save(): Promise<void> {
    if (!hasStore() || this.isSaveQueued) return this.saving;
    this.isSaveQueued = true;
    this.saving = this.saving.then(() => {
      this.isSaveQueued = false;
      return this.copyChanges().catch(() => {}); // The memory still has every chunk.
    });
    return this.saving;
  }

  /** Saves the backlog, and makes listSavedBacklogs return it. It does not wait long for a store that hangs. */
  async close(): Promise<void> {
    if (hasStore()) await Promise.race([this.save().then(this.releaseLock), new Promise((resolve) => setTimeout(resolve, closeTimeoutMs))]);
  }

  /** The deletion has its own transaction, so that a full store does not undo it. */
  private async copyChanges(): Promise<void> {
    const { backlog } = this;
    const { firstIndex, endIndex } = backlog;
    if (this.firstIndex < Math.min(firstIndex, this.endIndex)) await runTransaction("readwrite", (store) => store.delete(selectChunks(this.id, firstIndex)));
    this.firstIndex = firstIndex;
    while (Math.max(this.endIndex, backlog.firstIndex) < endIndex) this.endIndex = await runTransaction("readwrite", (store) => this.putBatch(store));
  }

  /** Returns the index after the last chunk that it has put. */
  private putBatch(store: IDBObjectStore): number {
    let index = Math.max(this.endIndex, this.backlog.firstIndex);
    for (let byteCount = 0; index < this.backlog.endIndex && byteCount < maxBatchBytes; index++) {
      const payload = this.backlog.getChunk(index)!.frame.subarray(chunkHeaderBytes);
      store.put(payload, [this.id, index] satisfies ChunkKey);
      byteCount += payload.length;
    }
    return index;
  }
}
