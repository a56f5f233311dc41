#include "base/format.h"

namespace harborline {

Formats spoken_formats() { return {kFirstFormat, kFormatOfRows}; }

}  // namespace harborline
