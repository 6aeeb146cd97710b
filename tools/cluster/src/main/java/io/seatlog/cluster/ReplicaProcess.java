package io.seatlog.cluster;

import io.seatlog.cluster.ReplicaLauncher.Child;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Controls the OS process of one replica, whether this JVM or another program started it. Not thread-safe. */
final class ReplicaProcess {
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private final String name;
    private final PidFile pidFile;
    private final ResourceUsage usage = new ResourceUsage();
    private @Nullable Child child;
    /** The last process that was told to end. It holds its ports and file locks until it has exited. */
    private @Nullable ProcessHandle endingProcess;

    private boolean isKilled;
    private boolean isPaused;

    ReplicaProcess(String name, Path replicaDirectory) {
        this.name = name;
        this.pidFile = new PidFile(replicaDirectory);
    }

    Optional<ProcessHandle> findProcess() {
        Optional<ProcessHandle> process = child != null && child.process().isAlive()
                ? Optional.of(child.process().toHandle())
                : pidFile.findProcess();
        return process.filter(handle -> !(isKilled && handle.equals(endingProcess)));
    }

    void start(ReplicaLauncher launcher, Path configFile) throws IOException {
        adoptChild(launcher.startReplica(name, configFile));
    }

    void adoptChild(Child started) throws IOException {
        child = started;
        pidFile.write(child.process().pid());
    }

    /** Throws if the process that this JVM started last has exited, and no other has replaced it. */
    void checkChildAlive() throws IOException {
        if (child != null && !child.process().isAlive() && findProcess().isEmpty()) {
            throw child.createExitError("start-up");
        }
    }

    /** Sends SIGKILL without waiting, so that faults with the same offset take effect together. */
    void kill() {
        sampleUsage();
        findProcess().ifPresent(process -> {
            endingProcess = process;
            isKilled = true;
            process.destroyForcibly();
        });
        isPaused = false;
    }

    /** Sends SIGTERM without waiting. */
    void requestStop() throws IOException, InterruptedException {
        sampleUsage();
        Optional<ProcessHandle> process = findProcess();
        if (process.isPresent()) {
            endingProcess = process.get();
            isKilled = false;
            process.get().destroy();
            // A stopped process handles SIGTERM only after SIGCONT, and anyone may have stopped it.
            resume();
        }
    }

    /** Waits until the process has exited after {@link #requestStop}, or until {@code deadlineNanos}. */
    void awaitStop(long deadlineNanos) throws InterruptedException {
        while (findProcess().isPresent() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Kills the process if it runs, and waits until it has released its ports and files. */
    void killAndAwaitExit() throws InterruptedException {
        kill();
        // A zombie counts as alive until its parent collects it, hence the timeout.
        long deadlineNanos = System.nanoTime() + KILL_TIMEOUT.toNanos();
        while (endingProcess != null && endingProcess.isAlive() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    void pause() throws IOException, InterruptedException {
        sendSignal("STOP");
        isPaused = true;
    }

    void resume() throws IOException, InterruptedException {
        sendSignal("CONT");
        isPaused = false;
    }

    boolean isPaused() {
        return isPaused;
    }

    ResourceUsage sampleUsage() {
        findProcess().ifPresentOrElse(usage::sampleProcess, usage::recordNoProcess);
        return usage;
    }

    /** Java sends only SIGTERM and SIGKILL itself. The shell has a built-in kill even where /bin/kill is absent. */
    private void sendSignal(String signal) throws IOException, InterruptedException {
        Optional<ProcessHandle> process = findProcess();
        if (process.isPresent()) {
            String command = "kill -s " + signal + " " + process.get().pid();
            int exitCode = new ProcessBuilder("sh", "-c", command).start().waitFor();
            if (exitCode != 0 && findProcess().isPresent()) {
                throw new IOException("'" + command + "' for replica " + name + " exited with code " + exitCode);
            }
        }
    }
}
