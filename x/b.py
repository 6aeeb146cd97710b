#!/usr/bin/env python3
"""b.py ARGS: one line about a run of bench"""
import sys,json,subprocess
p=subprocess.run(['bin/seatlog','bench','--json']+sys.argv[1:],capture_output=True,text=True)
try: j=json.loads(p.stdout)
except Exception: print(sys.argv[1:],p.stderr[-300:]); sys.exit()
l=j['latencyMs']; t=j['timeline']
print(' '.join(a.replace('--','') for a in sys.argv[1:] if a not in('--scenario','--rate','--duration')),'|',*[round(l[k],1) for k in('mean','p50','p99','p999')],'slowest',round(j['slowestAnswerMs']),f"cores {j['replicaCpuSeconds']/j['durationSeconds']:.2f}+{j['generatorCpuSeconds']/j['durationSeconds']:.1f}",'ref',j['refused'],'unk',j['unknown'],'rss',round(j['peakRssMib']),'lag',round(max(x['executionLagMs'] for x in t)),j['check']['verdict'],*[f"MISS {r['requirement']} {r['measured']}" for r in j['requirements'] if not r['passed']])
if j['refused'] or l['p99']>400: print('  p99/5s',*[round(max(x['p99Ms'] for x in t[i:i+5])) for i in range(0,len(t),5)],'exec',round(j['executedPerSecond']))
