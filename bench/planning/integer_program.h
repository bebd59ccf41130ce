#pragma once

#include <Cbc_C_Interface.h>
#include <fmt/format.h>

#include <cmath>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace qfence {

struct LinearSum {
  std::vector<int> columns;
  std::vector<double> coefficients;

  void add_term(int column, std::int64_t coefficient) {
    columns.push_back(column);
    coefficients.push_back(static_cast<double>(coefficient));
  }
};

// A model for CBC. Solve it once.
class IntegerProgram {
 public:
  int add_variable(std::int64_t maximum, bool is_maximized = false) {
    Cbc_addCol(model_.get(), fmt::format("x{}", column_count_).c_str(), 0,
               static_cast<double>(maximum), is_maximized ? -1 : 0, 1, 0, nullptr, nullptr);
    return column_count_++;
  }

  void limit_sum(const LinearSum& sum, std::int64_t maximum) {
    Cbc_addRow(model_.get(), fmt::format("r{}", row_count_++).c_str(),
               static_cast<int>(sum.columns.size()), sum.columns.data(), sum.coefficients.data(),
               'L', static_cast<double>(maximum));
  }

  int compute_upper_bound() {
    Cbc_setParameter(model_.get(), "heuristicsOnOff", "off");
    solve_model("100");
    const double minimum = Cbc_isProvenOptimal(model_.get()) != 0
                               ? Cbc_getObjValue(model_.get())
                               : Cbc_getBestPossibleObjValue(model_.get());
    return static_cast<int>(std::floor(1e-4 - minimum));
  }

  // Empty if `node_count` nodes do not decide it.
  std::optional<bool> decide_feasibility(int node_count) {
    solve_model(std::to_string(node_count));
    if (Cbc_isProvenInfeasible(model_.get()) != 0) {
      return false;
    }
    return Cbc_bestSolution(model_.get()) != nullptr ? std::optional(true) : std::nullopt;
  }

 private:
  void solve_model(const std::string& max_node_count) {
    Cbc_setLogLevel(model_.get(), 0);
    Cbc_setParameter(model_.get(), "maxNodes", max_node_count.c_str());
    Cbc_solve(model_.get());
  }

  std::unique_ptr<Cbc_Model, decltype(&Cbc_deleteModel)> model_{Cbc_newModel(), Cbc_deleteModel};
  int column_count_ = 0;
  int row_count_ = 0;
};

}  // namespace qfence
