package io.seatlog.replica;

final class MemoryMarker implements PositionMarker {
    Value value;

    @Override
    public Value readValue() {
        return value;
    }

    @Override
    public void writeValue(Value newValue) {
        value = newValue;
    }
}
