import type { Connection } from "./connection.js";

const staggerMs = 250;
const dialTimeoutMs = 5000;
const minBackoffMs = 100;
const maxBackoffMs = 2000;

/** Opens connections in rounds. A round dials each server once, and does not wait long for one before the next. */
export class Dialer {
  /** The connections that have neither failed nor been taken. */
  connections: Connection[] = [];
  /** The servers that this round has not dialed. */
  private queue: string[] = [];
  private readonly dialedServers = new Set<string>();
  private roundCount = 0;
  private delayMs = 0;

  /** servers is in order of preference. */
  constructor(
    private servers: string[],
    private readonly openConnection: (server: string) => Connection,
  ) {}

  /** Makes the next dials go to servers, which a node has named, unless this round has tried them. */
  preferServers(servers: string[]): void {
    this.queue = [...new Set([...servers.filter((server) => !this.dialedServers.has(server)), ...this.queue])];
  }

  /** Moves server to the end of later rounds. */
  avoidServer(server: string): void {
    const isOther = (other: string) => other !== server;
    if (this.servers.includes(server)) this.servers = [...this.servers.filter(isOther), server];
    this.queue = this.queue.filter(isOther);
  }

  /** Delays the next dial. */
  postpone(delayMs: number): void {
    this.delayMs = Math.max(this.delayMs, delayMs);
  }

  /** Ends the backoff, and the round. */
  reset(): void {
    this.queue = [];
    this.dialedServers.clear();
    this.roundCount = this.delayMs = 0;
  }

  /** Dials if that is due. elapsedMs is the time since the previous call. */
  advance(elapsedMs: number): void {
    for (const connection of this.connections) if (connection.silenceMs > dialTimeoutMs) this.removeConnection(connection);
    this.delayMs -= elapsedMs;
    if (this.delayMs > 0 || this.connections.some((connection) => connection.isOpen)) return;
    if (this.queue.length === 0) {
      this.queue = this.servers.filter((server) => !this.connections.some((connection) => connection.server === server));
      if (this.queue.length === 0) return;
      this.dialedServers.clear();
      this.roundCount++;
      if (this.roundCount > 1) {
        this.delayMs = Math.min(maxBackoffMs, minBackoffMs * 2 ** (this.roundCount - 2)) * (0.5 + Math.random() / 2);
        return;
      }
    }
    const server = this.queue.shift()!;
    this.dialedServers.add(server);
    this.connections.push(this.openConnection(server));
    this.delayMs = staggerMs;
  }

  /** Closes a connection that has failed. The next dial need not wait for it. */
  removeConnection(failed: Connection): void {
    failed.close();
    if (failed === this.connections.at(-1) && failed.silenceMs < staggerMs) this.delayMs = 0;
    this.connections = this.connections.filter((connection) => connection !== failed);
  }

  /** Closes every connection but taken. */
  closeConnections(taken?: Connection): void {
    for (const connection of this.connections) if (connection !== taken) connection.close();
    this.connections = [];
    this.delayMs = 0;
  }
}
