#pragma once

#include <string>

namespace harborline::node {

// Logs through a thread of its own for as long as it lives.
class BackgroundLog {
 public:
  explicit BackgroundLog(const std::string& name);
  ~BackgroundLog();
};

}  // namespace harborline::node
