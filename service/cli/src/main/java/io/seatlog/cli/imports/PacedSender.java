package io.seatlog.cli.imports;

import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogResponse;
import io.seatlog.api.Status;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.client.CatalogOutcome;
import io.seatlog.mapping.RequestMapper;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends commands that are safe to repeat at the rate of an {@link ImportPacer}, until each has executed. Its methods and
 * callbacks all run on one thread.
 */
final class PacedSender {
    private record Task(CatalogRequest request, int cartCount, Consumer<CatalogResponse> onExecuted) {}

    private record Answer(Task task, CompletableFuture<CatalogOutcome> outcome, long sentNanos, long answeredNanos) {}

    private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Function<CatalogRequest, CompletableFuture<CatalogOutcome>> submit;
    private final ImportPacer pacer;
    private final SalesDetector sales;
    private final Duration stallTimeout;
    private final Runnable onTick;
    private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    private final Queue<Task> unsentTasks = new ArrayDeque<>();
    private boolean isFailing;
    private long failureStartNanos;

    /** @param onTick runs at least every 100 ms during a wait */
    PacedSender(
            Function<CatalogRequest, CompletableFuture<CatalogOutcome>> submit,
            RateRange rates,
            SalesDetector sales,
            Duration stallTimeout,
            Runnable onTick) {
        this.submit = submit;
        this.sales = sales;
        this.stallTimeout = stallTimeout;
        this.onTick = onTick;
        pacer = new ImportPacer(rates, System.nanoTime());
    }

    /** @param cartCount the cost of {@code command}, as a number of carts */
    void sendCommand(CatalogCommand command, int cartCount, Consumer<CatalogResponse> onExecuted) {
        unsentTasks.add(new Task(RequestMapper.toRequest(command), cartCount, onExecuted));
        runUntil(unsentTasks::isEmpty);
    }

    void awaitAllCommands() {
        runUntil(() -> unsentTasks.isEmpty() && !pacer.hasCommandsInFlight());
    }

    private void runUntil(BooleanSupplier isDone) {
        while (!isDone.getAsBoolean()) {
            pacer.setClusterIdle(sales.isIdle());
            long nowNanos = System.nanoTime();
            long delayNanos = unsentTasks.isEmpty() || pacer.isWindowFull()
                    ? MAX_WAIT_NANOS
                    : Math.min(pacer.getDelayNanos(nowNanos), MAX_WAIT_NANOS);
            Answer answer = pollAnswer(delayNanos);
            if (answer != null) {
                handleAnswer(answer);
            } else if (delayNanos <= 0) {
                sendTask(unsentTasks.remove(), nowNanos);
            }
            onTick.run();
        }
    }

    private @Nullable Answer pollAnswer(long timeoutNanos) {
        try {
            return answers.poll(timeoutNanos, TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new ImportStalledException("the import was interrupted");
        }
    }

    private void sendTask(Task task, long nowNanos) {
        pacer.recordSend(task.cartCount, nowNanos);
        sales.recordSend();
        CompletableFuture<CatalogOutcome> outcome = submit.apply(task.request);
        var _ = outcome.whenComplete((_, _) -> answers.add(new Answer(task, outcome, nowNanos, System.nanoTime())));
    }

    private void handleAnswer(Answer answer) {
        Task task = answer.task;
        sales.recordAnswer();
        CatalogOutcome outcome = answer.outcome.join();
        if (outcome instanceof CatalogOutcome.Executed executed) {
            pacer.recordAnswer(task.cartCount, true, answer.sentNanos, answer.answeredNanos);
            isFailing = false;
            task.onExecuted.accept(executed.response());
            return;
        }
        pacer.recordAnswer(task.cartCount, false, answer.sentNanos, answer.answeredNanos);
        if (!isFailing) {
            isFailing = true;
            failureStartNanos = answer.answeredNanos;
        } else if (answer.answeredNanos - failureStartNanos > stallTimeout.toNanos()) {
            throw new ImportStalledException("no command has executed for " + stallTimeout.toSeconds() + " s");
        }
        // Under its first ID, a command that has executed reports its first result.
        CatalogRequest request =
                outcome instanceof CatalogOutcome.Unknown unknown && unknown.status() == Status.OUTCOME_UNKNOWN
                        ? outcome.request()
                        : task.request.toBuilder().clearRequestId().build();
        unsentTasks.add(new Task(request, task.cartCount, task.onExecuted));
    }
}
