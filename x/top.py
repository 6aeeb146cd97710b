import sys,re,collections
f=sys.argv[1]; pat=sys.argv[2]; N=int(sys.argv[3]) if len(sys.argv)>3 else 25
inc=collections.Counter(); leaf=collections.Counter(); tot=0; al=0
for l in open(f):
    s,n=l.rsplit(' ',1); n=int(n); al+=n; fr=s.split(';')
    if not re.search(pat,fr[0]): continue
    tot+=n; own=[x for x in fr if 'seatlog/' in x]
    sh=lambda x:x.split('/')[-1][:60]
    for x in set(own): 
        if 'Lambda' not in x: inc[sh(x)]+=n
    j=[x for x in fr if '/' in x and not x.startswith('/')]
    leaf[(sh(own[-1]) if own else '-')+' > '+(sh(j[-1]) if j else sh(fr[-1]))]+=n
print('==',pat,f'{100*tot/al:.1f}% of',al)
print('INC',', '.join(f'{k} {100*v/al:.1f}' for k,v in inc.most_common(N)))
print('LEAF',', '.join(f'{k} {100*v/al:.1f}' for k,v in leaf.most_common(N)))
