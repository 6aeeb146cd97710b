package io.seatlog.bench.client;

import java.util.List;
import java.util.concurrent.Future;

/** One connection to a replica. It sends each command once. Its event loop calls the methods that send and close. */
interface DirectConnection {
    /** Completes when the connection is established. */
    Future<?> getConnectFuture();

    /** Thread-safe. */
    boolean isOpen();

    void sendCommands(List<DirectCommand> commands);

    /** Unanswered commands end as OUTCOME_UNKNOWN. */
    void closeConnection();
}
