package io.seatlog.server.feed;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.seatlog.api.CartColumnReader;
import io.seatlog.api.CatalogChange;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ExpiryNotice;
import io.seatlog.api.Status;
import io.seatlog.server.catalog.CatalogJson;
import io.seatlog.server.http.JsonCodec;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.UUID;
import tools.jackson.core.JsonGenerator;

/** The JSON form of changes, for HTTP and the command line. */
public final class ChangeJson {
    private ChangeJson() {}

    /** Writes one object per change and notice, and runs {@code afterChange} after each. */
    public static void writeChanges(JsonGenerator json, ChangeBatch batch, Runnable afterChange) {
        ByteBuffer requestIds = batch.getRequestIds().asReadOnlyByteBuffer();
        int seatOffset = 0;
        for (int index = 0; index < batch.getOperationsCount(); index++) {
            json.writeStartObject()
                    .writeNumberProperty("timestampMs", batch.getTimestampsMicros(index) / 1000)
                    .writeStringProperty("requestId", new UUID(requestIds.getLong(), requestIds.getLong()).toString())
                    .writeStringProperty("operation", formatOperation(batch.getOperations(index)))
                    .writeArrayPropertyStart("seats");
            for (int end = seatOffset + batch.getSeatCounts(index); seatOffset < end; seatOffset++) {
                json.writeNumber(batch.getSeats(seatOffset));
            }
            JsonCodec.writeLong(json.writeEndArray().writeName("owner"), batch.getOwners(index));
            writeIfPresent(json, "ttlMs", batch.getTtlsMs(index));
            writeResult(json, batch.getStatuses(index), batch.getDetails(index));
            json.writeEndObject();
            afterChange.run();
        }
        for (CatalogChange change : CartColumnReader.listCatalogChanges(batch)) {
            writeCatalogChange(json, change);
            afterChange.run();
        }
        for (ExpiryNotice notice : batch.getExpiryNoticesList()) {
            json.writeStartObject()
                    .writeNumberProperty("timestampMs", notice.getExpiresAtMs())
                    .writeStringProperty("operation", "expire");
            CatalogJson.writeFields(json, notice);
            json.writeEndObject();
            afterChange.run();
        }
    }

    /** The fields of command and response form one object. Where both have one, such as items, the response counts. */
    public static void writeCatalogChange(JsonGenerator json, CatalogChange change) {
        FieldDescriptor operation = findOperationField(change.getRequest());
        Message.Builder command = ((Message) change.getRequest().getField(operation)).toBuilder();
        for (FieldDescriptor responseField : change.getResponse().getAllFields().keySet()) {
            FieldDescriptor field = command.getDescriptorForType().findFieldByName(responseField.getName());
            if (field != null) {
                command.clearField(field);
            }
        }
        json.writeStartObject()
                .writeNumberProperty("timestampMs", change.getTimestampMicros() / 1000)
                .writeStringProperty("requestId", change.getRequest().getRequestId())
                .writeStringProperty("operation", operation.getJsonName());
        command.getAllFields().forEach((field, value) -> CatalogJson.writeField(json, field, value));
        CatalogJson.writeFields(json, change.getResponse());
        json.writeEndObject();
    }

    static FieldDescriptor findOperationField(CatalogRequest request) {
        return CatalogRequest.getDescriptor()
                .findFieldByNumber(request.getCommandCase().getNumber());
    }

    private static void writeResult(JsonGenerator json, Status status, long detail) {
        json.writeStringProperty("status", status.name());
        switch (status) {
            case SEAT_UNAVAILABLE, NOT_HELD, NOT_PURCHASED -> json.writeNumberProperty("failedSeat", detail);
            default -> writeIfPresent(json, "expiresAtMs", detail);
        }
    }

    static String formatOperation(Enum<?> operation) {
        return operation.name().toLowerCase(Locale.ROOT);
    }

    static void writeIfPresent(JsonGenerator json, String name, long value) {
        if (value != 0) {
            json.writeNumberProperty(name, value);
        }
    }
}
