package io.seatlog.cluster;

import io.seatlog.client.ClientCredentials;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.SecurityConfig;
import java.io.IOException;

/** Reads the client credentials to which a cluster's configuration refers. SEATLOG_TOKEN replaces the token file. */
public final class ClusterCredentials {
    private ClusterCredentials() {}

    public static ClientCredentials loadCredentials(ClusterConfig config) throws IOException {
        if (config.security().isEmpty()) {
            return ClientCredentials.PLAINTEXT.withClusterId(config.clusterId());
        }
        SecurityConfig security = config.security().get();
        return ClientCredentials.create(security.getAuthorityFile(), loadToken(security))
                .withClusterId(config.clusterId());
    }

    public static String loadToken(SecurityConfig security) throws IOException {
        String token = System.getenv("SEATLOG_TOKEN");
        return token == null ? security.readTokens().getFirst() : token.strip();
    }
}
