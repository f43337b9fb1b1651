export PYTHONPATH=testing
taskset -c 0-15 python3 -m scale.trial 83 5000 2 1 3 0,1,2,514,518,550,614,622,630,742 0,614 > /tmp/a 2>&1 &
taskset -c 16-31 python3 -m scale.trial 83 3500 2 3 3 0,546,614 > /tmp/b 2>&1
wait; cat /tmp/b /tmp/a
