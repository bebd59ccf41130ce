# Draws tolerance.csv of the working directory. The caller defines host_count.
set terminal svg size 860,600 font "sans-serif,13" background "white" noenhanced
set output "tolerance.svg"
set datafile separator comma
set multiplot layout 2,2 title sprintf("Hosts fenced when a fault affects all %d hosts", host_count)
set grid ytics linecolor "#cccccc"
set border 3
set tics nomirror
unset key
set xrange [0:*]
set yrange [-0.05 * host_count:1.05 * host_count]
set ytics host_count / 4
set ylabel "hosts fenced"

array leases_s = [8, 8, 45, 45]
array faults = ["blackout", "delay", "blackout", "delay"]
array documented_limits_s = [6, 1.5, 38, 5]
do for [panel = 1:4] {
  limit_s = documented_limits_s[panel]
  set title sprintf("%d s lease", leases_s[panel])
  set xlabel (faults[panel] eq "delay" ? "one-way delay (s)" : "blackout length (s)")
  set arrow 1 from limit_s, graph 0 to limit_s, graph 1 nohead dashtype 2 linecolor "#555555"
  set label 1 sprintf("%g s", limit_s) at limit_s, graph 0.85 right offset -0.5,0
  plot "tolerance.csv" skip 1 \
    using ($1 == 1000 * leases_s[panel] && strcol(2) eq faults[panel] ? $3 : NaN):4 \
    with linespoints linewidth 2 pointtype 7 pointsize 0.6 linecolor "#1f66b0"
}
