package io.seatlog.transport;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the receiver at once. An exception from it closes the connection. */
record DirectDelivery(Transport.Receiver receiver) implements Delivery {
    private static final Logger LOG = LoggerFactory.getLogger(DirectDelivery.class);

    @Override
    public void deliver(Source source, Frame frame) {
        try {
            receiver.onMessage(source.peer(), frame.message());
        } catch (IllegalArgumentException e) {
            LOG.warn("Closing the connection from replica {}: malformed message: {}", source.peer(), e.getMessage());
            var _ = source.channel().close();
        } catch (RuntimeException e) {
            LOG.error("Closing the connection from replica {}: the receiver failed", source.peer(), e);
            var _ = source.channel().close();
        }
    }
}
