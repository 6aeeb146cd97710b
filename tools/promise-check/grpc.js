// The part of gRPC and protobuf that fault injection, the background load and the change feed need.
import http2 from 'node:http2';

// The default of 64 KiB would throttle the change feed at peak.
const RECEIVE_WINDOW_BYTES = 4 << 20;

/** @param {number} value @returns {number[]} */
export function encodeVarint(value) {
  const bytes = [];
  let rest = BigInt.asUintN(64, BigInt(value));
  for (; rest > 127n; rest >>= 7n) bytes.push(Number(rest & 127n) | 128);
  return [...bytes, Number(rest)];
}

/** @param {number} fieldNumber @param {number} value */
export const encodeInteger = (fieldNumber, value) => Buffer.from([fieldNumber << 3, ...encodeVarint(value)]);

/** @param {number} fieldNumber @param {Uint8Array} bytes */
export const encodeBytes = (fieldNumber, bytes) =>
  Buffer.concat([Buffer.from([(fieldNumber << 3) | 2, ...encodeVarint(bytes.length)]), bytes]);

/** @param {number} fieldNumber @param {number} value */
export function encodeDouble(fieldNumber, value) {
  const field = Buffer.alloc(9, (fieldNumber << 3) | 1);
  field.writeDoubleLE(value, 1);
  return field;
}

/** @param {Buffer[]} fields */
export function encodeFrame(fields) {
  const frame = Buffer.concat([Buffer.alloc(5), ...fields]);
  frame.writeUInt32BE(frame.length - 5, 1);
  return frame;
}

/** Returns one length-delimited field of a message that has only such fields and varints. @param {Buffer} message @param {number} fieldNumber */
export function findBytes(message, fieldNumber) {
  for (let offset = 0; offset < message.length;) {
    const tag = message[offset++];
    let length = 0;
    for (let shift = 0; shift === 0 || message[offset - 1] > 127; shift += 7)
      length |= (message[offset++] & 127) << shift;
    if ((tag & 7) === 0) continue;
    if (tag >> 3 === fieldNumber) return message.subarray(offset, offset + length);
    offset += length;
  }
  return Buffer.alloc(0);
}

/** Decodes a packed repeated field of values from 0 to 2^53. @param {Buffer} message @param {number} fieldNumber */
export function decodeColumn(message, fieldNumber) {
  const bytes = findBytes(message, fieldNumber);
  const values = [];
  for (let offset = 0; offset < bytes.length;) {
    let [value, scale] = [0, 1];
    for (; bytes[offset] > 127; scale *= 128) value += (bytes[offset++] & 127) * scale;
    values.push(value + bytes[offset++] * scale);
  }
  return values;
}

/** @param {http2.ClientHttp2Stream} stream @param {(message: Buffer) => void} handleMessage */
export function readMessages(stream, handleMessage) {
  /** @type {number | undefined} */
  let messageLength;
  return stream.on('readable', () => {
    for (let bytes; (bytes = messageLength === 0 ? Buffer.alloc(0) : stream.read(messageLength ?? 5));) {
      // A broken stream ends with an incomplete frame.
      if (bytes.length < (messageLength ?? 5)) return;
      if (messageLength !== undefined) handleMessage(bytes);
      messageLength = messageLength === undefined ? bytes.readUInt32BE(1) : undefined;
    }
  });
}

/** Opens a call on its own connection. An error only closes the stream. @param {number} port @param {string} method */
export function openCall(port, method) {
  const options = { settings: { initialWindowSize: RECEIVE_WINDOW_BYTES }, maxSessionMemory: 64 };
  const session = http2.connect(`http://127.0.0.1:${port}`, options);
  session.on('error', () => session.destroy());
  session.on('connect', () => session.destroyed || session.setLocalWindowSize(RECEIVE_WINDOW_BYTES));
  const headers = {
    ':method': 'POST',
    ':path': `/seatlog.v1.${method}`,
    'content-type': 'application/grpc',
    te: 'trailers',
  };
  return session
    .request(headers)
    .on('error', () => session.destroy())
    .on('close', () => session.destroy());
}

/** @param {number} port @param {string} method @param {Buffer[]} fields @returns {Promise<void>} */
export function callUnary(port, method, fields) {
  return new Promise((resolve, reject) => {
    const stream = openCall(port, method);
    stream.setTimeout(30_000, () => stream.destroy());
    stream.on('trailers', (trailers) => trailers['grpc-status'] === '0' && resolve());
    stream.on('close', () => reject(new Error(`${method} on port ${port} did not end with the status OK`)));
    stream.resume().end(encodeFrame(fields));
  });
}
