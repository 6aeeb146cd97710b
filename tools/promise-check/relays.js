// A worker thread that relays connections to the ports in `workerData`, so that the busy main thread does not delay them.
// It posts its own ports once. After the message `true` the bytes wait, as they do behind a cut link, until `false`.
import { once } from 'node:events';
import net from 'node:net';
import { parentPort, workerData } from 'node:worker_threads';

/** @type {Set<net.Socket>} */
const sockets = new Set();
let isBlocked = false;

/** @param {net.Socket} source @param {net.Socket} target */
function copyBytes(source, target) {
  sockets.add(source);
  source.on('data', (bytes) => target.write(bytes)).on('error', () => {});
  source.on('close', () => {
    sockets.delete(source);
    target.destroy();
  });
  if (isBlocked) source.pause();
}

/** Returns the relay's port. @param {number} targetPort */
async function startRelay(targetPort) {
  const server = net.createServer({ noDelay: true }, (inbound) => {
    const outbound = net.connect({ host: '127.0.0.1', port: targetPort, noDelay: true });
    copyBytes(inbound, outbound);
    copyBytes(outbound, inbound);
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  return /** @type {net.AddressInfo} */ (server.address()).port;
}

parentPort?.on('message', (/** @type {boolean} */ value) => {
  isBlocked = value;
  for (const socket of sockets) isBlocked ? socket.pause() : socket.resume();
});
parentPort?.postMessage(await Promise.all(workerData.map(startRelay)));
