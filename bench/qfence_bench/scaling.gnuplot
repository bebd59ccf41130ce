# Draws scaling.csv of the working directory.
set terminal svg size 860,400 font "sans-serif,13" background "white" noenhanced
set output "scaling.svg"
set datafile separator comma
set multiplot layout 1,2 title "Idle daemon plus watchdog, 45 s lease"
set logscale xy
set grid ytics linecolor "#cccccc"
set xlabel "hosts"
set xrange [15:1300]
set xtics (20, 80, 250, 1000)
set key top left Left reverse font ",11"

array labels = ["CPU (% of a core)", "peak RSS (MiB)"]
array minimums = [0.1, 10]
array maximums = [10, 100]
array modes = ["all_to_all", "aggregated"]
array colors = ["#d55e00", "#1f66b0"]
array statistics = ["median host", "busiest host"]
do for [panel = 1:2] {
  set ylabel labels[panel]
  set yrange [minimums[panel]:maximums[panel]]
  plot for [mode = 1:2] for [statistic = 1:2] "scaling.csv" skip 1 \
    using (strcol(1) eq modes[mode] ? $2 : NaN):(column(2 * panel + statistic)) \
    with linespoints linewidth 2 dashtype statistic pointtype 7 pointsize 0.5 \
    linecolor rgb colors[mode] title modes[mode].", ".statistics[statistic]
}
