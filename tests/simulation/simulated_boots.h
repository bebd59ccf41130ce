#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>

#include "base/boot_io.h"
#include "simulation/scheduler.h"

namespace qfence {

// The requests of one boot. Its boot loader has one pending at a time, and ends with a write.
struct BootCost {
  double loader_request_count = 0;
  double system_request_count = 0;
  double system_depth = 1;
  bool is_never_ready = false;
};

// Guests that boot from one FIFO storage, as a fluid model. Like a driver, it samples each guest
// and applies the daemon's BootOrder.
class SimulatedBoots {
 public:
  struct Driver {
    std::function<std::optional<BootOrder>()> find_order;  // Unset once the guest has ended.
    std::function<MonotonicTime()> get_host_time;
    std::function<void(const std::string& name, const std::string& value)> set_attribute;
  };
  // Of a VM's latest boot.
  struct Times {
    std::optional<TrueTime> start, first_write, last_throttle, end;
  };

  explicit SimulatedBoots(Scheduler& scheduler) : scheduler_(scheduler) {}

  void set_storage(double request_rate, Duration base_latency);
  // It applies to the VM's later boots. Without one, a boot ends at once.
  void set_cost(const std::string& vm, const BootCost& cost) { costs_[vm] = cost; }
  void begin_boot(const std::string& vm, Driver driver);
  const Times& get_times(const std::string& vm) { return times_[vm]; }
  void clear_times() { times_.clear(); }

 private:
  struct Guest {
    std::string vm;
    Driver driver;
    BootCost cost;
    MonotonicTime start_time;
    double request_count = 0;
    BootIoSample sample;

    double get_depth() const;
  };

  void run_tick();
  // Returns whether nothing is left to do for the guest.
  bool advance_guest(Guest& guest, double latency_s);

  Scheduler& scheduler_;
  double request_rate_ = 1e9;
  Duration base_latency_ = 100us;
  std::map<std::string, BootCost> costs_;
  std::map<std::string, Times> times_;
  std::list<Guest> guests_;
};

}  // namespace qfence
