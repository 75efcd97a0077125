/**
 * The side that caused each end_reason of a connection, and what happened.
 * @type {Map<string, [string, string]>}
 */
const explanations = new Map([
  ["finished", ["Publisher", "ended the stream normally."]],
  ["stopped", ["Publisher", "stopped its encoder normally. The broadcast stays open until an end or its timeout."]],
  ["closed", ["Publisher", "closed the connection without ending the stream, or its network reset it."]],
  ["timeout", ["Publisher", "went silent. Its network dropped, or its device stopped."]],
  ["reconnected", ["Publisher", "lost its connection, and resumed on a new one."]],
  ["idle", ["Publisher", "stayed connected, but its camera or encoder sent nothing for 6 s."]],
  ["session_replaced", ["Publisher", "was replaced by another publisher of this stream."]],
  ["stale_attempt", ["Publisher", "had already resumed on another connection."]],
  ["conflict", ["Publisher", "competed with another encoder for this stream."]],
  ["token_expired", ["Publisher", "did not renew its token before it expired."]],
  ["invalid_token", ["Publisher", "sent a token that is not valid."]],
  ["forbidden", ["Publisher", "sent a token that does not allow this stream."]],
  ["bad_request", ["Publisher", "sent an unsupported codec, or broke the protocol."]],
  ["malformed_frame", ["Publisher", "sent data in an invalid format."]],
  ["frame_too_large", ["Publisher", "sent a frame above the size limit."]],
  ["bad_checksum", ["Publisher", "sent data that was corrupt."]],
  ["offset_gap", ["Publisher", "skipped bytes of its stream."]],
  ["offset_overlap", ["Publisher", "sent other bytes for a position that it had already sent."]],
  ["stream_ended", ["Operator", "ended or deleted the stream."]],
  ["token_revoked", ["Operator", "revoked the publisher's token, or reset its stream key."]],
  ["node_lost", ["Baton", "lost this node. It stopped, paused or was cut off."]],
  ["draining", ["Baton", "shut this node down, and asked the publisher to use another."]],
  ["moved", ["Baton", "asked the publisher to use a nearer or less loaded node."]],
  ["no_quorum", ["Baton", "could not reach enough cities from this node to store the video."]],
  ["lease_lost", ["Baton", "took the stream away from this node, which had been slow or cut off."]],
  ["overloaded", ["Baton", "had no capacity left on this node, or the stream exceeded a limit."]],
  ["unavailable", ["Baton", "had a temporary failure on this node."]],
  ["internal", ["Baton", "had an internal error. The node's log has the cause."]],
  ["data_loss", ["Baton", "lacked bytes that the publisher says were acked. Tell an operator."]],
]);

/** @param {string} reason */
export function explainEndReason(reason) {
  const [side, text] = explanations.get(reason) ?? ["Baton", "closed the connection with an error."];
  return { side, text };
}
