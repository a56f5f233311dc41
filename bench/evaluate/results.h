// A result, as people and programs read it. Neither form names a case of the validation set.
#pragma once

#include "check/verdict.h"
#include "evaluate/study.h"

namespace harborline::evaluate {

check::Json json_of(const Result& result);
// It lists up to `most_listed` of the honest vehicles that were accused.
std::string text_of(const Result& result, std::size_t most_listed, bool apart = false);

}  // namespace harborline::evaluate
