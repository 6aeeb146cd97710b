package io.seatlog.transport.datagram;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import org.jspecify.annotations.Nullable;

/** For a system without OpenSSL 3. */
final class JdkAesGcm implements AesGcm {
    private final Cipher cipher;
    private final byte[] nonce;
    private final byte[] plaintext;
    private final byte[] ciphertext;
    private @Nullable SecretKey key;

    JdkAesGcm(byte[] nonce, byte[] plaintext, byte[] ciphertext) {
        this.nonce = nonce;
        this.plaintext = plaintext;
        this.ciphertext = ciphertext;
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM is not available", e);
        }
    }

    @Override
    public void setKey(SecretKey newKey) {
        key = newKey;
    }

    @Override
    public void encryptBytes(int byteCount) throws GeneralSecurityException {
        initializeCipher(Cipher.ENCRYPT_MODE);
        cipher.doFinal(plaintext, HEADER_BYTES, byteCount, ciphertext, HEADER_BYTES);
    }

    @Override
    public boolean decryptBytes(int byteCount) throws GeneralSecurityException {
        initializeCipher(Cipher.DECRYPT_MODE);
        try {
            cipher.doFinal(ciphertext, HEADER_BYTES, byteCount + TAG_BYTES, plaintext, HEADER_BYTES);
            return true;
        } catch (AEADBadTagException _) {
            return false;
        }
    }

    private void initializeCipher(int mode) throws GeneralSecurityException {
        cipher.init(mode, key, new GCMParameterSpec(Byte.SIZE * TAG_BYTES, nonce));
        cipher.updateAAD(plaintext, 0, HEADER_BYTES);
    }
}
