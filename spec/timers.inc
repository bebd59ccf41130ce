/* Every timer holds the ticks that remain. An array has one timer for each of three voters. */

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define COUNT_DOWN(timer) timer = MAX(timer, 1) - 1
#define COUNT_DOWN_ALL(timers) COUNT_DOWN(timers[0]); COUNT_DOWN(timers[1]); COUNT_DOWN(timers[2])
#define MEDIAN(timers) MAX(MIN(timers[0], timers[1]), MIN(MAX(timers[0], timers[1]), timers[2]))
