// Chooses the node that a session sends to. It follows "Standby" in docs/protocol.md, with one
// connection to the owner and one to its standby.

import { readRunningMs } from "./clock.js";
import { Connection, type ConnectionHandler } from "./connection.js";
import { Dialer } from "./dialer.js";
import { BatonError } from "./error.js";
import { FrameType, type NodeFrame } from "./protocol.js";

/** The owner's silence after which the standby is believed, the standby is probed, and all servers are dialed. */
const noticeSilenceMs = 220;
const probeSilenceMs = 300;
const dialSilenceMs = 1000;
const maxSilenceMs = 10_000;
/** A sparse stream gets a frame only every 400 ms. */
const sparseSilenceMs = 400;
/** The time that a silent owner has after another node has answered. A full uplink delays both alike. */
const graceMs = 600;
const redirectTimeoutMs = 1000;
const standbyDelayMs = 1000;
const watchIntervalMs = 4000;

export interface RouterHandler {
  /** connection is now the owner's, and needs a Hello. */
  handleOwner(connection: Connection): void;
  handleFrame(frame: NodeFrame): void;
  handleFailure(error: Error): void;
}

export class Router implements ConnectionHandler {
  /** The connection of the latest Hello. */
  owner?: Connection;
  private advice?: NodeFrame;
  /** Set once the owner has asked for a move. */
  private isMoveRequested = false;
  /** The connection to the node that the owner has advised or redirected to. */
  private target?: Connection;
  /** The time that the target of a redirect has left. */
  private redirectTimerMs?: number;

  private standby?: Connection;
  private standbyTimerMs = 0;
  private isOwnerReportedSilent = false;
  private watchSequence = 0;
  private isProbing = false;
  /** The owner's silence when another node answered during it. */
  private answerSilenceMs?: number;

  private readonly dialer: Dialer;
  private token?: string;
  private advanceMs = readRunningMs();
  private isClosed = false;

  constructor(
    servers: string[],
    private readonly stream: string,
    private readonly handler: RouterHandler,
  ) {
    this.dialer = new Dialer(servers, (server) => this.openConnection(server));
  }

  /** Nothing is dialed before the first call. */
  setToken(token: string): void {
    this.token = token;
    this.advance();
  }

  /** Ends the backoff. */
  recordProgress(): void {
    if (!this.isMoveRequested) this.dialer.reset();
  }

  /** Leaves the owner, and dials after delayMs. */
  leaveOwner(delayMs = 0): void {
    const { owner, standby } = this;
    if (!owner) return;
    owner.close();
    this.dialer.avoidServer(owner.server);
    this.advanceMs = readRunningMs();
    this.dialer.postpone(delayMs);
    this.setOwner(undefined);
    if (standby?.isOpen) return this.moveTo(standby);
    this.closeStandby();
    this.advance();
  }

  /** Moves to server if a connection to it opens in time. Otherwise the owner needs another Hello. */
  redirect(server: string): void {
    this.openTarget(server);
    this.advanceMs = readRunningMs();
    this.redirectTimerMs = redirectTimeoutMs;
  }

  /** Replaces every connection at once. */
  reconnect(): void {
    this.close();
    this.isClosed = false;
    this.dialer.reset();
    this.advance();
  }

  /** Nothing is dialed until reconnect. */
  close(): void {
    this.isClosed = true;
    this.owner?.close();
    this.setOwner(undefined);
    this.closeStandby();
    this.dialer.closeConnections();
  }

  /** Runs the timers that are due. */
  advance(): void {
    const { owner, token } = this;
    const elapsedMs = readRunningMs() - this.advanceMs;
    this.advanceMs += elapsedMs;
    if (token === undefined || this.isClosed) return;
    if (!owner) {
      const opened = this.dialer.connections.find((connection) => connection.isOpen);
      return opened ? this.moveTo(opened) : this.dialer.advance(elapsedMs);
    }
    owner.authorize(token);
    this.maintainStandby(elapsedMs, token);
    const silenceMs = owner.silenceMs - (this.advice?.sparse ? sparseSilenceMs : 0);
    const successor = this.chooseSuccessor(owner, silenceMs);
    if (successor || silenceMs > maxSilenceMs) {
      if (silenceMs > noticeSilenceMs) this.handler.handleFailure(new BatonError("timeout", `${owner.server} was silent for ${Math.round(owner.silenceMs)} ms`));
      return successor ? this.moveTo(successor) : this.leaveOwner();
    }
    this.expireRedirect(owner, elapsedMs);
    if (silenceMs > probeSilenceMs && !this.isProbing) {
      this.isProbing = true;
      this.watchSequence++;
      this.sendWatch();
    }
    if (silenceMs > dialSilenceMs || this.isMoveRequested) this.dialer.advance(elapsedMs);
  }

  private expireRedirect(owner: Connection, elapsedMs: number): void {
    if (this.redirectTimerMs === undefined) return;
    this.redirectTimerMs -= elapsedMs;
    if (this.target && this.redirectTimerMs > 0) return;
    this.target?.close();
    this.target = this.redirectTimerMs = undefined;
    this.handler.handleOwner(owner);
  }

  private openTarget(namedServer: string): void {
    const [server] = this.filterNamedServers([namedServer]);
    this.target?.close();
    this.target = server ? this.openConnection(server) : undefined;
  }

  private chooseSuccessor(owner: Connection, silenceMs: number): Connection | undefined {
    const standby = this.standby?.isOpen ? this.standby : undefined;
    const dialed = this.dialer.connections.find((connection) => connection.isOpen);
    if (this.target?.isOpen) return this.target;
    if (this.isMoveRequested && dialed) return dialed;
    if (standby && (this.advice?.stalled || (this.isOwnerReportedSilent && silenceMs > noticeSilenceMs))) return standby;
    if (this.answerSilenceMs !== undefined && owner.silenceMs > this.answerSilenceMs + graceMs) return dialed ?? standby;
    return undefined;
  }

  private moveTo(successor: Connection): void {
    this.owner?.close();
    if (successor === this.standby) this.standby = undefined;
    if (successor === this.target) this.target = undefined;
    this.closeStandby();
    this.dialer.closeConnections(successor);
    this.setOwner(successor);
    successor.resetSilence();
    this.handler.handleOwner(successor);
  }

  private setOwner(owner: Connection | undefined): void {
    this.target?.close();
    this.owner = owner;
    this.advice = this.target = this.answerSilenceMs = this.redirectTimerMs = undefined;
    this.isMoveRequested = this.isProbing = false;
  }

  private openConnection(server: string): Connection {
    return new Connection(server, this.stream, this.token!, this);
  }

  private maintainStandby(elapsedMs: number, token: string): void {
    this.standby?.authorize(token);
    this.standbyTimerMs -= elapsedMs;
    if (this.standbyTimerMs > 0) return;
    this.standbyTimerMs = watchIntervalMs;
    const [server] = this.filterNamedServers([this.advice?.standby ?? ""]);
    if (this.standby) this.sendWatch();
    else if (server) this.standby = this.openConnection(server);
  }

  private sendWatch(): void {
    this.standby?.sendFrame(FrameType.Watch, { node: this.advice?.node, sequence: this.watchSequence });
  }

  private closeStandby(): void {
    this.standby?.close();
    this.standby = undefined;
    this.isOwnerReportedSilent = false;
  }

  /** Omits what is no base URL, and any that would get the token in clear after an encrypted connection. */
  private filterNamedServers(servers: string[] | null): string[] {
    const pattern = this.owner?.server.startsWith("https:") ? /^https:\/\/[^?#@]+$/ : /^https?:\/\/[^?#@]+$/;
    return (servers ?? []).filter((server) => pattern.test(server) && URL.canParse(server)).map((server) => server.replace(/\/+$/, ""));
  }

  handleOpen(connection: Connection): void {
    if (connection === this.standby) return this.sendWatch();
    if (this.isProbing) this.answerSilenceMs ??= this.owner?.silenceMs;
    this.advance();
  }

  handleFrame(connection: Connection, frame: NodeFrame): void {
    if (connection === this.owner) {
      this.handleOwnerFrame(connection, frame);
    } else if (frame.type === FrameType.Refuse || frame.type === FrameType.Drain) {
      this.discardConnection(connection);
    } else if (frame.type === FrameType.Notice) {
      this.isOwnerReportedSilent = frame.owner === "silent";
      if (this.isProbing && frame.sequence === this.watchSequence) this.answerSilenceMs ??= this.owner?.silenceMs;
    }
  }

  private handleOwnerFrame(owner: Connection, frame: NodeFrame): void {
    if (this.isProbing && !this.isMoveRequested) this.dialer.closeConnections();
    this.isProbing = false;
    this.answerSilenceMs = undefined;
    this.dialer.preferServers(this.filterNamedServers(frame.alternatives));
    if (frame.type === FrameType.Drain) {
      this.isMoveRequested = true;
      this.dialer.avoidServer(owner.server);
    }
    if (frame.type === FrameType.Advice) this.applyAdvice(frame);
    // A refusal need not mean that the node has failed, so a nearer node than the standby will do.
    if (frame.type === FrameType.Refuse && frame.code !== "no_quorum") this.closeStandby();
    this.handler.handleFrame(frame);
  }

  private applyAdvice(advice: NodeFrame): void {
    if (advice.standby !== this.advice?.standby) {
      this.closeStandby();
      this.standbyTimerMs = standbyDelayMs * (1 + Math.random());
    }
    if (advice.move_to !== this.advice?.move_to) this.openTarget(advice.move_to);
    this.advice = advice;
  }

  handleClose(connection: Connection, error: Error): void {
    if (!this.owner || connection === this.owner) this.handler.handleFailure(error);
    if (connection === this.owner) return this.leaveOwner();
    this.discardConnection(connection);
    this.advance();
  }

  private discardConnection(connection: Connection): void {
    if (connection === this.standby) this.closeStandby();
    if (connection === this.target) this.target = undefined;
    this.dialer.removeConnection(connection);
  }
}
