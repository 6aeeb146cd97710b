import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getMinCommitDelayMs } from './commit-delay.js';

test('an attempt on a reader takes as long as one on the fastest voter of the majority', () => {
  const minority = ['tokyo', 'sydney'];
  const delaysMs = ['frankfurt', 'virginia', 'sao-paulo'].map((name) => getMinCommitDelayMs(name, 'sydney', minority));

  assert.equal(getMinCommitDelayMs('reader-1', 'sydney', minority), Math.min(...delaysMs));
});
