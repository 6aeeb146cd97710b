. x/lib.sh; bin/seatlog --version || exit 1; getap; (cd ../start; bin/seatlog --version)
for v in start candidate; do mkdir -p $S/$v; javac -proc:none -cp ../$v/target/launcher/seatlog.jar -d $S/$v ../$v/log/applier/src/test/java/io/seatlog/applier/{ApplierBenchmark,OnSaleGenerator,Reply}.java; done; true
