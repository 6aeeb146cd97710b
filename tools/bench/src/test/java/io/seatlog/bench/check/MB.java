package io.seatlog.bench.check;
import io.seatlog.bench.workload.*; import io.seatlog.catalog.*; import java.util.*; import java.time.*;
public class MB { public static void main(String[] a){ int w=Integer.parseInt(a[0]); var c=new PlatformCatalog(250000,1);
 var wl=new PlatformWorkload(c,PlatformTraffic.STEADY.withEvenSpread(a.length>1),1,600000,Duration.ZERO,Duration.ofSeconds(120),1); var m=new PlatformModel(c); var ar=wl.openArrivals(0);
 long t=0,n=0,h=0; CatalogCommand[] b=new CatalogCommand[512];
 for(int k=0;k<24000;k++){ long now=0; for(int i=0;i<512;i++){ar.advanceCursor(); now=1800000000000L+ar.getOffsetMicros()/1000; b[i]=wl.createCommand(ar.getIndex(),now);}
  long s=System.nanoTime();
  for(int i=0;i<512;i++){ if(w>0&&i%w==0){var l=new ArrayList<CatalogCommand.CartCommand>(w); for(int j=i;j<i+w;j++) if(b[j] instanceof CatalogCommand.CartCommand x) l.add(x); m.prefetchState(l);} h+=m.executeCommand(b[i],now,now).hashCode()&1;}
  m.advanceWatermark(now*1000); if(k>=12000){t+=System.nanoTime()-s;n+=512;} }
 System.out.println("w "+w+": "+t/n+" ns, cpu "+ProcessHandle.current().info().totalCpuDuration().get().toSeconds()); }}
