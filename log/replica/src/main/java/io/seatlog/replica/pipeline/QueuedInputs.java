package io.seatlog.replica.pipeline;

import io.seatlog.core.execution.ExecutorInput;
import java.util.List;

/**
 * An item of the executor's queue.
 *
 * @param backlogBytes what it adds to the pipeline's backlog
 */
public record QueuedInputs(List<ExecutorInput> inputs, long backlogBytes) {}
