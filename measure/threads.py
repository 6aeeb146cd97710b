#!/usr/bin/env python3
"""threads.py LAUNCHER PHASE...: one cluster; each phase is RATE:SECONDS[:loss=R][:prof=ARGS][:bench options]. Prints cores and wake-ups per replica by thread."""
import sys,os,subprocess as sp,time,json,glob,re,tempfile,shutil,collections as co
L=sys.argv[1]; d=tempfile.mkdtemp(dir=os.environ.get('DATA','/tmp')); V=os.environ.get('V')
cl=sp.Popen([L,'cluster','--data-dir',d+'/c']+os.environ.get('CLUSTER','').split(),stdout=sp.PIPE,stderr=sp.STDOUT,text=True)
G=[('exe','seatlog-exec|seatlog-helper|catalog-lane|seatlog-dedup|seatlog-part'),('tr','transport'),('feed','.*feed'),('api','seatlog-api'),('log','seatlog-log'),('pro','seatlog-prot'),('gc','Z'),('jit','C[12] '),('snap','seatlog-snap'),('hist','.*histor')]
def T(l): return int(l[11:13])*3600+int(l[14:16])*60+float(l[17:23])
def steal(): return int(open('/proc/stat').readline().split()[8])
def sample(pids):
    r={}
    for p in pids:
        for t in glob.glob(f'/proc/{p}/task/*'):
            try: n=open(t+'/comm').read().strip(); s=open(t+'/schedstat').read().split()
            except OSError: continue
            r[t]=(next((g for g,x in G if re.match(x,n)),re.sub(r'[-#\d]+$','',n)),int(s[0]),int(s[2]))
    return time.time(),r,steal(),sum(int(re.search(r'\nwrite_bytes: (\d+)',open(f'/proc/{p}/io').read())[1]) for p in pids if os.path.exists(f'/proc/{p}/io'))
def diff(a,b):
    c=co.Counter();w=co.Counter();t=(b[0]-a[0])*5
    for k,(g,x,y) in b[1].items():
        o=a[1].get(k,(g,0,0)); c[g]+=(x-o[1])/1e9/t; w[g]+=(y-o[2])/t
    return c,w
try:
    out=[]; VAR=os.environ.get('VARIANTS'); own=[]; R=0
    for l in cl.stdout if not VAR else []:
        out.append(l)
        if 'cluster ready' in l: break
    def servers():
        r={}
        for p in sp.run(['pgrep','-P',str(cl.pid)],text=True,stdout=sp.PIPE).stdout.split():
            try: c=open(f'/proc/{p}/cmdline').read().split('\0')[:-1]
            except OSError: continue
            if 'server' in c: r[p]=c
        return r
    JAR=glob.glob(os.path.dirname(L)+'/../lib/seatlog.jar')+[os.path.dirname(L)+'/../target/launcher/seatlog.jar']; JAR=JAR[0]
    if VAR:
        # VARIANTS has five lists of JVM options, separated by |. An option that ends in .jar replaces the class path.
        while len(S:=servers())<5 or sum('State is SERVING' in open(f).read() for f in glob.glob(d+'/c/*.log'))<5: time.sleep(.3)
        cl.terminate(); cl.wait(); [os.remove(f) for f in glob.glob(d+'/c/*.log')]
        if 'WARM' in os.environ: t=re.sub(r'(?m)^warmup_ms.*','',open(d+'/c/cluster.toml').read()); open(d+'/c/cluster.toml','w').write(f"warmup_ms = {os.environ['WARM']}\n"+t)
        R=int(os.environ.get('ROTATE',0)); VAR='|'.join((VAR.split('|')*2)[5-R:10-R])
        for i,(c,v) in enumerate(zip(sorted(S.values(),key=lambda c:c[c.index('server'):]),VAR.split('|'))):
            j=c.index('io.seatlog.cli.SeatlogCommand'); v=v.split()
            c[j:j]=[x for x in v if not x.endswith('.jar')]+['-cp',next((x for x in v if x.endswith('.jar')),JAR)]
            own.append(sp.Popen(c,stdin=sp.PIPE,stdout=open(f'{d}/c/{i}.log','w'),stderr=sp.STDOUT))
        pids=[str(p.pid) for p in own]
    else: pids=[p for p,c in sorted(servers().items(),key=lambda x:x[1][x[1].index('server'):])]
    if len(pids)<5: sys.exit(''.join(out)[-800:])
    end=time.time()+150
    while time.time()<end and sum('warm-up has ended' in open(f,errors='ignore').read() for f in glob.glob(d+'/c/**/*.log',recursive=True) if os.path.getsize(f)<1e6)<5: time.sleep(1)
    print([(lambda x:round((T(x[-1])-T(x[0]))) if x else 0)([l for l in open(f) if 'Warmup: ' in l]) for f in (sorted(glob.glob(d+'/c/*.log'))*2)[R:R+5]],f'warm after {time.time()+150-end:.0f} s at {time.time()*1000:.0f}',flush=True)
    for i,ph in enumerate(sys.argv[2:]):
        rate,dur,*o=ph.split(':'); dur=int(dur); a=[x for x in o if x.startswith('--')]; k=dict(x.split('=',1) for x in o if not x.startswith('--'))
        if 'loss' in k: open(d+'/f.csv','w').write(f"offset_ms,action,target,value\n0,loss,,{k['loss']}\n"); a+=['--faults',d+'/f.csv']
        if 'fault' in k: open(d+'/f.csv','w').write(f"offset_ms,action,target,value\n2000,{k['fault']},virginia,\n"+"6000,resume,virginia,\n"*(k['fault']=='pause')); a+=['--faults',d+'/f.csv']
        if 'pin' in k: [os.system(f'taskset -apc {6*j}-{6*j+5} {p} >/dev/null') for j,p in enumerate(pids)]
        if 'sw' in k: open(os.environ['SWITCH_FILE'],'w').write(k['sw'].replace(',','\n')+'\n')
        b=sp.Popen([L,'bench','--config',d+'/c','--rate',rate,'--duration',f'{dur}s','--seed',str(i+1),'--json']+a,stdout=open(d+'/o','w'),stderr=open(d+'/e','w'))
        p=sample(pids); n=0
        while 'delay' in k and b.poll() is None and not re.search(r'(?m)^\s*\d+\s*s\b',open(d+'/e').read()): time.sleep(.3)
        while b.poll() is None and n<2:
            time.sleep(.4); s=sample(pids); n=n+1 if diff(p,s)[1]['log']>120 else 0; p=s
        time.sleep(int(k.get('skip',0))); s0=sample(pids); T=dur-2.5-int(k.get('skip',0)); pr=[]
        for j,x in enumerate(k.get('prof','').split('+') if 'prof' in k else []):
            sp.run(['jcmd',pids[j],'JVMTI.agent_load',os.environ['AP'],f'"start,{x},threads,timeout={int(T)-1},collapsed,file={os.environ["PROF"]}-{i}-{j}.txt"'],stdout=sp.DEVNULL)
        time.sleep(max(0,s0[0]+T-time.time())); s1=sample(pids); b.wait(); c,w=diff(s0,s1); t=s1[0]-s0[0]
        try: j=json.load(open(d+'/o'))
        except Exception: print(ph,'FAILED',open(d+'/e').read()[-300:]); continue
        l=j['latencyMs']; sec=sorted(x.get('p99Ms') or x.get('latencyMs',{}).get('p99',0) for x in j['timeline'])
        print(f"{ph[:48]} {j['check']['verdict'][0]} all={j['replicaCpuSeconds']/j['durationSeconds']:.2f} win={5*sum(c.values()):.2f} mean={l['mean']:.1f} p50={l['p50']:.1f} p99={l['p99']:.1f}/{sec[len(sec)//2]:.1f} max={l['max']:.0f} ref={j['refused']+j['unknown']} st={(s1[2]-s0[2])/100/t:.1f} B={(s1[3]-s0[3])/5/t/int(rate):.0f} |",' '.join(f"{g} {x*1000:.0f}/{w[g]:.0f}" for g,x in c.most_common() if x>(.002 if V else .008) and 'fault' not in k and 'loss' not in k and '--faults' not in a and '--scenario' not in ''.join(a)),flush=True)
        if 'each' in k:
            for p in (pids*2)[R:R+5]:
                c,w=diff(s0,(s1[0],{k:v for k,v in s1[1].items() if k.split('/')[2]==p})); print(f"  {5000*sum(c.values()):.0f}",' '.join(f"{g} {5000*c[g]:.0f}" for g in 'jit exe tr api log feed pro gc'.split()),flush=True)
        if V: shutil.copy(d+'/o',f'{V}-{i}.json')
finally:
    [p.kill() for p in own]; [p.wait() for p in own]; cl.terminate(); cl.wait()
    if V: os.system(f'cat {d}/c/*.log {d}/c/*/*.log > {V}.log 2>/dev/null')
    shutil.rmtree(d)
