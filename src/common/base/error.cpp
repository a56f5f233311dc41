#include "base/error.h"

#include <cstdlib>

namespace harborline {

void fail_invariant(std::string_view rule, const char* file, int line) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", file, line, rule);
  std::abort();
}

}  // namespace harborline
