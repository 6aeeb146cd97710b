#!/usr/bin/env python3
"""m.py ROOT NAME PHASE...; PHASE = rate:seconds[:prof][:k=v,...][:bench args]"""
import sys,os,subprocess,time,json,re,glob,shutil,collections,signal,urllib.request
root,name,*phases=sys.argv[1:]
W=os.environ.get('W','/work/scratch/cpu'); out=f'{W}/out/{name}'; os.makedirs(out,exist_ok=True)
data=os.environ.get('DATA',f'{W}/data'); shutil.rmtree(data,ignore_errors=True)
AP=os.environ.get('AP',f'{W}/ap/linux-x64/libasyncProfiler.so')
env=dict(os.environ); sw=f'{W}/switches'; open(sw,'w').close(); env['SEATLOG_SWITCHES']=sw
cl=subprocess.Popen([f'{root}/bin/seatlog','cluster','--data-dir',data,'--base-port','20000']+os.environ.get('CLUSTER','').split(),stdout=open(f'{out}/cluster.log','w'),stderr=subprocess.STDOUT,env=env)
def ready():
    try: return all(urllib.request.urlopen(f'http://127.0.0.1:{20000+i}/health/ready',timeout=1).status==200 for i in range(5))
    except Exception: return False
def kids(p): return sorted(int(x) for f in glob.glob(f'/proc/{p}/task/*/children') for x in open(f).read().split())
def group(n):
    n=n.strip()
    if n.startswith('Z'): return 'gc'
    if 'Compiler' in n: return 'jit'
    n=re.sub(r'[-#0-9]+$','',n).replace('seatlog-','')
    return 'feed' if n.startswith('feed') else n[:2]
def sample(pids):
    r={}
    for p in pids:
        for t in glob.glob(f'/proc/{p}/task/*'):
            try:
                s=open(t+'/schedstat').read().split(); r[t]=(group(open(t+'/comm').read()),int(s[0]),int(s[2]),int(s[1]))
            except Exception: pass
    return r
def io(pids): return sum(int(re.search(r'^write_bytes: (\d+)',open(f'/proc/{p}/io').read(),re.M)[1]) for p in pids)
def steal(): return int(open('/proc/stat').readline().split()[8])
def udp():
    l=[x.split() for x in open('/proc/net/snmp') if x.startswith('Udp:')]; return int(dict(zip(*l))['RcvbufErrors'])
def metrics(i):
    t=urllib.request.urlopen(f'http://127.0.0.1:{20000+i}/metrics',timeout=5).read().decode()
    return {l.rsplit(' ',1)[0]:float(l.rsplit(' ',1)[1]) for l in t.splitlines() if l and l[0]!='#'}
def executed():
    return sum(v for k,v in metrics(0).items() if 'executed_commands_total' in k)
def jcmd(p,a): subprocess.run(['jcmd',str(p),'JVMTI.agent_load',AP,'"'+a+'"'],stdout=subprocess.DEVNULL,env={**os.environ,'JAVA_TOOL_OPTIONS':'-XX:TieredStopAtLevel=1 -XX:+UseSerialGC'},stderr=subprocess.DEVNULL)
def report(a,b,dt,n):
    c=collections.Counter(); w=collections.Counter(); q=collections.Counter()
    for t,(g,ns,cs,rq) in b.items():
        o=a.get(t,(g,0,0,0)); c[g]+=(ns-o[1])/1e9/dt/n; w[g]+=(cs-o[2])/dt/n
    return f'{sum(c.values())-c["jit"]:.2f} cs{sum(w.values()):.0f} '+' '.join(f'{g}{v*1000:.0f}'+(f'/{w[g]:.0f}' if os.environ.get('CS') else '') for g,v in c.most_common() if v>=0.012)
b=None
signal.signal(signal.SIGTERM,lambda *a: sys.exit(1))
try:
    t=time.time()
    while not ready():
        time.sleep(.5); assert cl.poll() is None and time.time()-t<170
    pids=kids(cl.pid); print(name,'ready',round(time.time()-t),flush=True)
    for n,ph in enumerate(phases):
        f=(ph.split(':')+['']*3); rate,secs,prof,sws,extra=int(f[0]),int(f[1]),f[2],f[3].split('/'),f[4].split()
        open(sw,'w').write(sws[0].replace(',','\n'))
        e0=executed(); lead=int(os.environ.get('LEAD',4))
        b=subprocess.Popen([f'{root}/bin/seatlog','bench','--config',data,'--rate',str(rate),'--duration',f'{int(lead+(secs+.5)*len(sws)+(14 if prof else 1))}s','--json','--seed',str(n+1)]+os.environ.get('BENCH','--histories 1').split()+extra,stdout=open(f'{out}/{n}.json','w'),stderr=open(f'{out}/{n}.err','w'),env=env)
        while executed()-e0<rate*0.05 and b.poll() is None: time.sleep(.1)
        t0=time.time(); time.sleep(lead); rows=[]
        for s in sws:
            open(sw,'w').write(s.replace(',','\n')); time.sleep(.7); open(sw,'a').write('\n'); time.sleep(.3)
            a=sample(pids); g=sample([b.pid]); t=time.time(); i0=io(pids); s0=steal(); u0=udp(); time.sleep(secs-1)
            z=sample(pids); g2=sample([b.pid]); dt=time.time()-t
            open(sw,'a').write('\n'); time.sleep(.3); hist=''.join(open(x).read() for x in glob.glob(f'{sw}.{pids[0]}'))
            rows.append((s+' '+hist,t-t0,dt,report(a,z,dt,5),report(g,g2,dt,1),(io(pids)-i0)/dt/5/rate,(steal()-s0)/100/dt,udp()-u0))
        if prof:
            jcmd(pids[0],f'start,event={os.environ.get("EVENT","cpu")},interval=500us,threads,file={out}/{n}.cpu,collapsed'); jcmd(pids[1],f'start,event=alloc,total,threads,file={out}/{n}.alloc,collapsed'); time.sleep(8)
            jcmd(pids[0],f'stop,file={out}/{n}.cpu,collapsed'); jcmd(pids[1],f'stop,total,file={out}/{n}.alloc,collapsed')
        b.wait()
        try: j=json.load(open(f'{out}/{n}.json'))
        except Exception: print(open(f'{out}/{n}.err').read()[-600:]); continue
        print(f'== {rate}/s',[round(x) for x in j['latencyMs'].values()],'ref',j['refused'],'ret',j['retried'],'viol',j['violations'],'lag',max(x['executionLagMs'] for x in j['timeline']))
        for s,st,dt,r,g,d,stl,u in rows:
            tl=j['timeline'][int(st)+1:max(int(st)+2,int(st+dt))] or j['timeline'][-1:]; med=lambda k: sorted(x[k] for x in tl)[len(tl)//2]
            print(f'[{s}] {med("p50Ms"):.1f}/{med("p99Ms"):.1f} {d:.0f}B st{stl:.1f}'+(f' drops{u}' if u else '')+f' {r}')
            if os.environ.get('GEN'): print('   gen',g)
        sys.stdout.flush()
finally:
    if b and b.poll() is None: b.kill()
    cl.terminate(); cl.wait()
    for f in glob.glob(data+'/*.log'): shutil.copy(f,out)
    shutil.rmtree(data,ignore_errors=True)
