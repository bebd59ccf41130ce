#include "storage_helper/rbd/rbd_driver.h"

int main() { return qfence::run_storage_helper(qfence::make_rbd_driver); }
