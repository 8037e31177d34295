#!/bin/bash
# Stands in for `echelon` in the fleet's tests, which call it as: node FOLDER SCRIPT
cd "$2" && eval "$3"
