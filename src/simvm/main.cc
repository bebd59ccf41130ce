#include "simvm/guest.h"
#include "simvm/options.h"

int main(int argument_count, char** arguments) {
  using namespace qfence::simvm;
  Guest(parse_options({arguments + 1, arguments + argument_count})).run_until_exit();
}
