#!/usr/bin/env python3
# ph.py RATE SECONDS knobs...: one bench run, one phase per knob set
import sys,subprocess,os,glob,time,json,re,collections,statistics as st
S=os.environ.get('S','.'); rate,sec=sys.argv[1],int(sys.argv[2]); ph=sys.argv[3:]; W=int(os.environ.get('WARM',4))
pids=[int(open(f).read().split()[0]) for f in glob.glob(S+'/cl/*/*.pid')+glob.glob(S+'/cl/*/pid')]
def snap():
    c=collections.Counter(); w=collections.Counter()
    for p in pids:
        for t in glob.glob(f'/proc/{p}/task/*'):
            try: n=open(t+'/comm').read().strip(); f=open(t+'/schedstat').read().split()
            except OSError: continue
            n=re.sub(r'seatlog-|[-#]?\d.*','',n)[:7]; n='gc' if n[0:1]=='Z' else 'jit' if n=='C' else n
            c[n]+=int(f[0]); w[n]+=int(f[2])
    return c,w,time.time()
open(S+'/knobs','w').write(ph[0])
env=dict(os.environ,TRACK='cpu')
b=subprocess.Popen([S+'/cur/bin/seatlog','bench','--config',S+'/cl/cluster.toml','--histories',os.environ.get('H','5'),'--rate',rate,'--duration',f'{sec*len(ph)}s','--warmup',f'{W}s','--json']+os.environ.get('BA','').split(),stdout=open(S+'/b.json','w'),stderr=open(S+'/b.err','w'),env=env)
import urllib.request
def ex(): return float(re.search(r'\nseatlog_executed_commands_total (\S+)',urllib.request.urlopen('http://127.0.0.1:20000/metrics').read().decode())[1])
e=ex()
while ex()<e+50 and b.poll() is None: time.sleep(.2)
t0=time.time()+W-.4; rows=[]
for i,k in enumerate(ph):
    time.sleep(max(0,t0+i*sec-.6-time.time())); open(S+'/knobs','w').write(k)
    time.sleep(max(0,t0+i*sec+.3-time.time())); a=snap()
    if k.startswith('prof'): subprocess.run(['jcmd',str(pids[0]),'JVMTI.agent_load',S+'/ap/linux-x64/libasyncProfiler.so',f'"start,event={"alloc,total" if "alloc" in k else "cpu,interval=1ms"},threads,collapsed,timeout={sec-2},file={S}/{k.split("=")[0]}.txt"'],env=env,stdout=subprocess.DEVNULL)
    time.sleep(max(0,t0+(i+1)*sec-.7-time.time())); z=snap(); d=(z[2]-a[2])*len(pids)
    c={n:(z[0][n]-a[0][n])/1e9/d for n in z[0]}
    rows.append(f'{k}: {sum(c.values()):.3f} nojit={sum(c.values())-c.get("jit",0):.3f} | '+' '.join(f'{n}={v:.3f}/{(z[1][n]-a[1][n])/d:.0f}' for n,v in sorted(c.items(),key=lambda x:-x[1]) if v>.004))
b.wait()
try: j=json.load(open(S+'/b.json'))
except Exception: print(open(S+'/b.err').read()[-800:]); j=None
for i,r in enumerate(rows):
    tl=j['timeline'][i*sec+1:(i+1)*sec] if j else []
    print(r, f"| p50={st.median(x['p50Ms'] for x in tl):.1f} p99={st.median(x['p99Ms'] for x in tl):.1f}" if tl else '')
if j: print({k:j[k] for k in ('refused','unknown','retried','violations','latencyMs','generatorCpuSeconds')})
