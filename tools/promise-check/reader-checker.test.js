import assert from 'node:assert/strict';
import { test } from 'node:test';
import { checkReaders } from './reader-checker.js';

/** @param {number} stalenessMs @param {number | undefined} recoveredMs */
function listKinds(stalenessMs, recoveredMs, replica = 'reader-1') {
  const seatMaps = [{ replica, sentMs: 9000, endedMs: 9001, seatCount: 0, asOfMs: 9000 - stalenessMs, stalenessMs, states: '' }];
  const readerFaults = [{ reader: 'reader-1', name: 'wipe', startMs: 1, recoveredMs }];
  return [...checkReaders({ calls: [], intervals: [], seatMaps, readerFaults })].map(({ kind }) => kind);
}

test('a reader that recovers and keeps its age bound passes', () => assert.deepEqual(listKinds(5000, 2), []));
test('a voter has no age bound', () => assert.deepEqual(listKinds(5001, 2, 'tokyo'), []));
test('an answer beyond the age bound is found', () => assert.deepEqual(listKinds(5001, 2), ['READER_TOO_OLD']));
test('a reader that stays old is found', () => assert.deepEqual(listKinds(0, undefined), ['READER_NOT_RECOVERED']));
