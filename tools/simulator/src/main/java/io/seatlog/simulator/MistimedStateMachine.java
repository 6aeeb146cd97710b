package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;

import com.google.common.reflect.Reflection;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.StateMachine;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/** Plants the bugs in the timing of holds. All replicas and the model get them, so that their results still agree. */
final class MistimedStateMachine {
    private static final long EXPIRY_ERROR_MILLIS = 50;

    private MistimedStateMachine() {}

    /** Returns {@code stateMachine} itself unless {@code bug} concerns holds. */
    static StateMachine plantBug(PlantedBug bug, StateMachine stateMachine) {
        if (bug != PlantedBug.TTL_FROM_TIMESTAMP && bug != PlantedBug.EARLY_EXPIRY && bug != PlantedBug.LATE_EXPIRY) {
            return stateMachine;
        }
        return Reflection.newProxy(StateMachine.class, (proxy, method, arguments) -> {
            if (method.getName().equals("createBatchProcessor")) {
                // The default processor passes each command to the proxy.
                return InvocationHandler.invokeDefault(proxy, method, arguments);
            }
            if (!method.getName().equals("execute")) {
                return invokeMethod(stateMachine, method, arguments);
            }
            executeMistimed(bug, stateMachine, (Command) arguments[0], (long) arguments[1], (ByteWriter) arguments[2]);
            return null;
        });
    }

    private static void executeMistimed(
            PlantedBug bug, StateMachine stateMachine, Command command, long timestampMicros, ByteWriter result) {
        long timestampMillis = timestampMicros / MILLISECOND;
        long startMillis =
                bug == PlantedBug.TTL_FROM_TIMESTAMP ? timestampMillis : command.getStartMillis(timestampMillis);
        long errorMillis = switch (bug) {
            case EARLY_EXPIRY -> EXPIRY_ERROR_MILLIS;
            case LATE_EXPIRY -> -EXPIRY_ERROR_MILLIS;
            default -> 0;
        };
        Command mistimed = Reflection.newProxy(
                Command.class,
                (_, method, arguments) -> method.getName().equals("getStartMillis")
                        ? startMillis
                        : invokeMethod(command, method, arguments));
        stateMachine.execute(mistimed, timestampMicros + errorMillis * MILLISECOND, result);
    }

    static @Nullable Object invokeMethod(Object target, Method method, Object @Nullable [] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getTargetException();
        }
    }
}
