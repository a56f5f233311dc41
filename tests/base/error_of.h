#pragma once

#include <gmock/gmock.h>

#include "base/error.h"

namespace harborline {

// The message of what `attempt` throws, or "accepted".
template <class Thrown = Error>
std::string error_of(auto&& attempt) {
  try {
    attempt();
  } catch (const Thrown& error) {
    return error.what();
  }
  return "accepted";
}

}  // namespace harborline
