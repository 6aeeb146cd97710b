import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { waitUntil } from './cluster.js';
import { emptyDirectory, expectService } from './fault-steps.js';

/** @import {Endpoint} from './client.js' */
/** @import {Cluster} from './cluster.js' */
/** @import {Fault} from './fault-steps.js' */

/** The members stop talking to a removed one after 10 s. */
const DISCONNECTION_MS = 12_000;

let addedCount = 0;

/**
 * The emulation places a member by its ID modulo 5, so only these replicas return to their own regions.
 * @param {Cluster} cluster @param {number} count
 */
function selectLeavingReplicas({ endpoints }, count) {
  return Array.from({ length: count }, (_, offset) => endpoints[(addedCount + offset) % endpoints.length]);
}

/** @param {Cluster} cluster @param {string[]} memberArguments */
function runMemberCommand(cluster, memberArguments) {
  const commandArguments = ['member', ...memberArguments, '--timeout', '5s', '--config', cluster.configFile];
  return cluster.runCommand(commandArguments, path.join(cluster.directory, 'member.log'));
}

/** Repeats the command after a refusal or an unknown outcome, as docs/membership.md says. @param {Cluster} cluster @param {Endpoint[]} replicas */
async function removeMembers(cluster, replicas) {
  const names = replicas.map((replica) => replica.name);
  let isOutcomeUnknown = false;
  const tryRemoval = async () => {
    const exitCode = await runMemberCommand(cluster, ['remove', ...names]);
    if (exitCode === 5) isOutcomeUnknown = true;
    // The name is unknown once an earlier attempt has taken effect.
    if (exitCode === 2 && isOutcomeUnknown) return (await runMemberCommand(cluster, ['list', '--update-config'])) === 0;
    return exitCode === 0;
  };
  await waitUntil(`${names} are removed`, tryRemoval, 120_000);
}

/** Stops removed replicas, and starts newcomers with their names and ports. @param {Cluster} cluster @param {Endpoint[]} replicas */
async function addMembersAgain(cluster, replicas) {
  await cluster.stopReplicas(replicas);
  for (const replica of replicas) await emptyDirectory(cluster.getDataDirectory(replica));
  const newcomers = replicas.map((replica) => `${replica.name}=127.0.0.1`);
  const memberArguments = ['add', ...newcomers, '--base-port', `${replicas[0].httpPort}`];
  await waitUntil(`${newcomers} are added`, async () => (await runMemberCommand(cluster, memberArguments)) === 0, 120_000);
  addedCount += replicas.length;
  cluster.startReplicas(replicas);
}

/** @type {Record<string, Fault>} */
export const MEMBER_FAULTS = {
  // Five members become three while one of those is killed, and five again while a learner is.
  async 'shrink-and-grow'({ cluster, random }, replicas) {
    // Two newcomers get consecutive ports.
    const leaving = selectLeavingReplicas(cluster, addedCount % replicas.length === replicas.length - 1 ? 1 : 2);
    const [staying] = replicas.filter((replica) => !leaving.includes(replica));
    const restartMember = async () => {
      await sleep(500 + random.drawInteger(3000));
      await cluster.stopReplicas([staying]);
      cluster.startReplicas([staying]);
    };
    await Promise.all([removeMembers(cluster, leaving), restartMember()]);
    await addMembersAgain(cluster, leaving);
    await cluster.awaitOpenPorts(leaving);
    await sleep(random.drawInteger(2000));
    await cluster.stopReplicas([leaving[0]]);
    cluster.startReplicas([leaving[0]]);
  },
  // It resumes in the earlier epoch, where clients still reach it.
  async 'remove-paused-member'(context, replicas) {
    const { cluster } = context;
    const leaving = selectLeavingReplicas(cluster, 1);
    cluster.signalReplicas(leaving, 'SIGSTOP');
    await removeMembers(cluster, leaving);
    await sleep(DISCONNECTION_MS);
    cluster.signalReplicas(leaving, 'SIGCONT');
    await expectService(
      context,
      replicas.filter((replica) => !leaving.includes(replica)),
    );
    await addMembersAgain(cluster, leaving);
  },
};
