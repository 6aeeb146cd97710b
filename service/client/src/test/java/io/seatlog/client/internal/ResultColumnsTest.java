package io.seatlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.seatlog.api.ResultBatch;
import io.seatlog.api.Status;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ResultColumnsTest {
    private final ResultColumns columns = new ResultColumns();

    @Test
    void decodesPackedUnpackedAndUnknownFields() throws IOException {
        ResultBatch.Builder packed = ResultBatch.newBuilder().addErrors("first");
        for (int index = 0; index < 5_000; index++) {
            packed.addSequences(-index).addStatuses(Status.NOT_HELD).addDetails((long) index << 40);
        }
        // Sequence 7, status 99 and detail 9, and field 15.
        columns.decodeMessage(packed.build().toByteString().concat(ByteString.fromHex("0807106318097801")));

        assertThat(columns.getResultCount()).isEqualTo(5_001);
        assertThat(columns.getSequence(4_999)).isEqualTo(-4_999);
        assertThat(columns.getStatus(4_999)).isEqualTo(Status.NOT_HELD);
        assertThat(columns.getDetail(4_999)).isEqualTo(4_999L << 40);
        assertThat(columns.getSequence(5_000)).isEqualTo(7);
        assertThat(columns.getStatus(5_000)).isEqualTo(Status.UNRECOGNIZED);
        assertThat(columns.getError(0)).isEqualTo("first");

        columns.decodeMessage(ByteString.EMPTY);
        assertThat(columns.getResultCount()).isZero();
        assertThat(columns.getError(0)).isEmpty();
    }

    @Test
    void rejectsUnequalColumnsAndTruncation() {
        ByteString message =
                ResultBatch.newBuilder().addSequences(1_000).build().toByteString();
        assertThatThrownBy(() -> columns.decodeMessage(message))
                .hasMessage("ResultBatch has 1 sequences, 0 statuses and 0 details");
        assertThatThrownBy(() -> columns.decodeMessage(message.substring(0, 3))).isInstanceOf(IOException.class);
    }
}
