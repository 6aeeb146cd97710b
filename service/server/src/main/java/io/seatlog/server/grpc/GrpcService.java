package io.seatlog.server.grpc;

import io.grpc.BindableService;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.seatlog.server.access.Access;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A gRPC service with the access of each of its methods.
 *
 * @param accessByMethod by the method's name without its service
 * @param maxRequestBytes the limit of an uncompressed request; a method with a raw marshaller enforces its own
 */
public record GrpcService(ServerServiceDefinition definition, Map<String, Access> accessByMethod, int maxRequestBytes) {
    private static final int DEFAULT_MAX_REQUEST_BYTES = 16 << 10;

    public GrpcService {
        accessByMethod = Map.copyOf(accessByMethod);
        if (!accessByMethod.keySet().equals(listMethodNames(definition))) {
            throw new IllegalArgumentException("accessByMethod has " + accessByMethod.keySet() + "; expected "
                    + listMethodNames(definition) + ", the methods of "
                    + definition.getServiceDescriptor().getName());
        }
    }

    /** Gives every method the same access. */
    public static GrpcService create(BindableService service, Access access) {
        return create(
                service,
                listMethodNames(service.bindService()).stream().collect(Collectors.toMap(name -> name, _ -> access)));
    }

    public static GrpcService create(BindableService service, Map<String, Access> accessByMethod) {
        return new GrpcService(service.bindService(), accessByMethod, DEFAULT_MAX_REQUEST_BYTES);
    }

    public GrpcService withMaxRequestBytes(int byteCount) {
        return new GrpcService(definition, accessByMethod, byteCount);
    }

    public String getName() {
        return definition.getServiceDescriptor().getName();
    }

    private static Set<String> listMethodNames(ServerServiceDefinition definition) {
        return definition.getServiceDescriptor().getMethods().stream()
                .map(MethodDescriptor::getBareMethodName)
                .map(Objects::requireNonNull)
                .collect(Collectors.toSet());
    }
}
