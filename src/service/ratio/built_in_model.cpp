#include "ratio/model.h"

namespace harborline::ratio {

const Model& built_in_model() {
  static const Model kModel(
#include "model.inc"
  );
  return kModel;
}

}  // namespace harborline::ratio
