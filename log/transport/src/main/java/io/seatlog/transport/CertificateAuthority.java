package io.seatlog.transport;

import io.netty.util.NetUtil;
import io.seatlog.storage.DurableFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Generates one cluster's certificate authority and replica certificates (ECDSA P-256). Syncs each file, and overwrites none. */
public final class CertificateAuthority {
    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
    /** nginx verifies one name for all servers of a group, and no IP address. */
    private static final String SHARED_HOST_NAME = "replica.seatlog.internal";

    private final UUID clusterId;
    private final Path outputDirectory;
    private final X500Name authorityName;
    private final KeyPair authorityKeys;

    private CertificateAuthority(UUID clusterId, Path outputDirectory, KeyPair authorityKeys) {
        this.authorityKeys = authorityKeys;
        this.clusterId = clusterId;
        this.outputDirectory = outputDirectory;
        authorityName = new X500Name("CN=seatlog CA " + clusterId);
    }

    /** Writes {@code ca.pem} and {@code ca-key.pem} into {@code outputDirectory}. No replica needs the second. */
    public static CertificateAuthority create(UUID clusterId, Path outputDirectory) throws IOException {
        try {
            CertificateAuthority authority = new CertificateAuthority(clusterId, outputDirectory, generateKeys());
            X509v3CertificateBuilder builder = authority
                    .startCertificate(authority.authorityName, authority.authorityKeys)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            DurableFiles.createDirectories(outputDirectory);
            authority.writeFiles("ca", builder, authority.authorityKeys);
            return authority;
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot generate a certificate authority", e);
        }
    }

    /** Opens the authority that {@link #create} has written into {@code directory}. In a rotation, ca.pem has several. */
    public static CertificateAuthority load(UUID clusterId, Path directory) throws IOException {
        Path certificateFile = directory.resolve("ca.pem");
        Path keyFile = directory.resolve("ca-key.pem");
        var converter = new JcaPEMKeyConverter();
        PrivateKey privateKey =
                converter.getPrivateKey(readPem(keyFile, PrivateKeyInfo.class).getFirst());
        for (X509CertificateHolder certificate : readPem(certificateFile, X509CertificateHolder.class)) {
            var keys = new KeyPair(converter.getPublicKey(certificate.getSubjectPublicKeyInfo()), privateKey);
            if (isMatchingPair(keys)) {
                var authority = new CertificateAuthority(clusterId, directory, keys);
                if (!certificate.getSubject().equals(authority.authorityName)) {
                    throw new IllegalArgumentException("%s is the certificate of %s, expected %s"
                            .formatted(certificateFile, certificate.getSubject(), authority.authorityName));
                }
                return authority;
            }
        }
        throw new IllegalArgumentException(
                "%s is not the key of any certificate in %s; after a rotation, use the key that 'seatlog renew' wrote"
                        .formatted(keyFile, certificateFile));
    }

    private static boolean isMatchingPair(KeyPair keys) throws IOException {
        try {
            Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
            signature.initSign(keys.getPrivate());
            byte[] value = signature.sign();
            signature.initVerify(keys.getPublic());
            return signature.verify(value);
        } catch (InvalidKeyException _) {
            return false;
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot compare the authority's key with its certificate", e);
        }
    }

    /** Returns at least one object. */
    private static <T> List<T> readPem(Path file, Class<T> type) throws IOException {
        List<T> values = new ArrayList<>();
        try (var parser = new PEMParser(Files.newBufferedReader(file))) {
            for (Object value = parser.readObject(); value != null || values.isEmpty(); value = parser.readObject()) {
                if (!type.isInstance(value)) {
                    throw new IllegalArgumentException(file + " is not as 'seatlog configure' writes it");
                }
                values.add(type.cast(value));
            }
        }
        return values;
    }

    /**
     * Writes {@code NAME.pem} and {@code NAME-key.pem} for the replica with the member ID {@code replica}. The certificate is
     * also a valid server certificate for {@code hosts}, which are DNS names or IP addresses.
     */
    public PeerCredentials issueCredentials(int replica, String name, List<String> hosts) throws IOException {
        return issueCertificate(name, List.of(PeerTls.formatIdentity(clusterId, replica)), hosts);
    }

    /** Like {@link #issueCredentials}, for a server that is no member. No replica accepts the certificate from a peer. */
    public PeerCredentials issueServerCredentials(String name, List<String> hosts) throws IOException {
        return issueCertificate(name, List.of(), hosts);
    }

    private PeerCredentials issueCertificate(String name, List<String> identities, List<String> hosts)
            throws IOException {
        if (!name.matches("[\\w-][\\w.-]*")) {
            throw new IllegalArgumentException("name is '" + name + "', expected letters, digits, '_', '-' or '.'");
        }
        List<GeneralName> names = new ArrayList<>();
        identities.forEach(identity -> names.add(new GeneralName(GeneralName.uniformResourceIdentifier, identity)));
        for (String host : hosts) {
            boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
            names.add(new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host));
        }
        names.add(new GeneralName(GeneralName.dNSName, SHARED_HOST_NAME));
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            KeyPair keys = generateKeys();
            X509v3CertificateBuilder builder = startCertificate(new X500Name("CN=" + name), keys)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(
                            Extension.subjectAlternativeName,
                            false,
                            new GeneralNames(names.toArray(GeneralName[]::new)));
            return writeFiles(name, builder, keys);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot generate a certificate for " + name, e);
        }
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private X509v3CertificateBuilder startCertificate(X500Name subject, KeyPair keys)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        authorityName,
                        new BigInteger(127, new SecureRandom()),
                        // A replica whose hardware clock was reset must still connect.
                        Date.from(Instant.EPOCH),
                        Date.from(now.plus(VALIDITY)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(keys.getPublic()))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        extensions.createAuthorityKeyIdentifier(authorityKeys.getPublic()));
    }

    private PeerCredentials writeFiles(String name, X509v3CertificateBuilder builder, KeyPair keys)
            throws IOException, OperatorCreationException {
        X509CertificateHolder certificate =
                builder.build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(authorityKeys.getPrivate()));
        PeerCredentials files = new PeerCredentials(
                outputDirectory.resolve("ca.pem"),
                outputDirectory.resolve(name + ".pem"),
                outputDirectory.resolve(name + "-key.pem"));
        DurableFiles.createFile(files.certificate(), formatPem(certificate));
        DurableFiles.createFile(
                files.privateKey(), formatPem(new JcaPKCS8Generator(keys.getPrivate(), null)), DurableFiles.OWNER_ONLY);
        return files;
    }

    private static String formatPem(Object value) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        return text.toString();
    }
}
