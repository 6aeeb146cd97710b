cd "$(dirname "$0")"; J=$(ls -d /usr/lib/jvm/temurin-25*)/bin; $J/javac Switches.java; echo 'Premain-Class: Switches' > manifest.txt; $J/jar cfm switches.agent manifest.txt Switches.class
