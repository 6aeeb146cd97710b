bin/seatlog --version
