. x/lib.sh; bin/seatlog --version || exit 1; (cd ../start; bin/seatlog --version)
A=log/applier/src/test/java/io/seatlog/applier; mk(){ mkdir -p $S/$1 $S/src$1; cp $A/{ApplierBenchmark,OnSaleGenerator,Reply}.java service/seats/src/main/java/io/seatlog/seats/Seat*.java $S/src$1; (cd $S/src$1; eval "$2"); javac -nowarn -proc:none -cp target/launcher/seatlog.jar:$(find ~/.m2 -name 'jspecify*.jar'|head -1) -d $S/$1 $S/src$1/*.java; }
mk same true; mk oneload "sed -i 's/readOwnership(page, seat) + SeatRecords.readCheck(page, seat)/readExpiry(page, seat)/' SeatPages.java"
mk noverify "sed -i '/^ *pages.verifySeat((int) key)/d' SeatInventory.java"
mk noseq "sed -i '/writeSequence.set\|storeStoreFence/d' SeatPages.java"
mkdir $S/crc; javac -proc:none -cp ../start/target/launcher/seatlog.jar -d $S/crc $A/{ApplierBenchmark,OnSaleGenerator,Reply}.java; true
