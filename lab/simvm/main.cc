#include "simvm/guest.h"
#include "simvm/options.h"

// Replaces glibc's lookup of /proc/self/exe at each start, whose result only dlopen() would use.
extern "C" const char* get_program_origin() __asm__("__wrap__dl_get_origin");
const char* get_program_origin() { return "/"; }

int main(int argument_count, char** arguments) {
  using namespace qfence::simvm;
  Guest(parse_options({arguments + 1, arguments + argument_count})).run_until_exit();
}
