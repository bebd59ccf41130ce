#pragma once

// The watchdog's child that writes one incarnation's slots. Its standard input is a SOCK_SEQPACKET
// socket with one line in each packet:
//
//   create ID | probe ID | win ID GENERATION
//   ID ok GENERATION none|alive|marked | ID error TEXT
//
// With several stores, a win is answered as soon as one store confirms it. Any other answer needs
// all of them, and has the highest generation, with `marked` before `alive`.

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "slots/slot_store.h"

namespace qfence {

using SlotStores = std::vector<std::unique_ptr<SlotStore>>;

// Answers the requests on `socket` until its peer closes it.
void serve_slot_requests(int socket, const SlotStores& stores, std::uint64_t host,
                         std::uint64_t incarnation);

// The main function of a slot writer. `parser` has the options that open_stores needs.
int run_slot_writer(
    CLI::App& parser, int argument_count, char** argument_values,
    const std::function<Result<SlotStores>(const std::string& cluster_id)>& open_stores);

}  // namespace qfence
