package io.seatlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

class ClientCredentialsTest {
    private static boolean isCredentialFailure(Throwable cause) {
        return ClientCredentials.isCredentialFailure(Status.UNAVAILABLE.withCause(cause));
    }

    @Test
    void treatsAClosedTlsConnectionAsUnavailable() {
        assertThat(isCredentialFailure(new SSLException("SSLEngine closed already")))
                .isFalse();
        assertThat(isCredentialFailure(new SSLHandshakeException("Received close_notify during handshake")))
                .isFalse();
    }

    @Test
    void treatsAnUntrustedCertificateAsWrongCredentials() {
        assertThat(isCredentialFailure(new SSLHandshakeException("PKIX").initCause(new CertificateException())))
                .isTrue();
    }
}
