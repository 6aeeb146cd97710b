package io.seatlog.reader;

import io.seatlog.client.ClientCredentials;
import java.io.IOException;

/** The credentials with which a reader calls the voters. They are loaded for each new connection, so they can rotate. */
@FunctionalInterface
public interface CredentialSource {
    ClientCredentials loadCredentials() throws IOException;
}
