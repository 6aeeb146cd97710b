package io.seatlog.transport.datagram;

import java.security.GeneralSecurityException;
import javax.crypto.SecretKey;

/**
 * AES-256-GCM between the two arrays of one {@link PacketCipher}. Each starts with {@link #HEADER_BYTES} that are not
 * encrypted; those of the plaintext are authenticated. Not thread-safe.
 */
interface AesGcm {
    int HEADER_BYTES = 3 * Long.BYTES;
    int KEY_BYTES = 32;
    int NONCE_BYTES = 12;
    int TAG_BYTES = 16;

    interface Factory {
        AesGcm createCipher(byte[] nonce, byte[] plaintext, byte[] ciphertext);
    }

    /** OpenSSL is faster, and allocates nothing. See journal/cheaper-datagrams.md. */
    static Factory getFastestFactory() {
        return OpenSslAesGcm.isAvailable() ? OpenSslAesGcm::new : JdkAesGcm::new;
    }

    void setKey(SecretKey key) throws GeneralSecurityException;

    /** Encrypts the {@code byteCount} bytes after the header, and appends the tag. */
    void encryptBytes(int byteCount) throws GeneralSecurityException;

    /** Decrypts the {@code byteCount} bytes between the header and the tag. Returns whether they are authentic. */
    boolean decryptBytes(int byteCount) throws GeneralSecurityException;
}
