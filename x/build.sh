. x/lib.sh; bin/seatlog --version || exit 1; getap
(cd ../start; cp -r . ../proto; bin/seatlog --version) ; (cd ../proto; patch -p1 < ../shared/performance-experiments.patch; sed -i '0,/<dependencies>/s##<dependencies><dependency><groupId>io.seatlog</groupId><artifactId>seatlog-command</artifactId></dependency>#' log/transport/pom.xml; bin/seatlog --version) &
for v in start candidate; do mkdir -p $S/$v; javac -proc:none -cp ../$v/target/launcher/seatlog.jar -d $S/$v ../$v/log/applier/src/test/java/io/seatlog/applier/{ApplierBenchmark,OnSaleGenerator,Reply}.java; done; wait; true
